/* Lossless packing of what hosts send each other.
 *
 * A parcel is a checksum of some rows as they were before packing, and then the packed rows, each with all its sets.
 *
 * A row is its head and its runs. Floats become multiples of a power of two, or else stay as they are. What is packed
 * is the difference from a multiple of a like row, unless that takes more bytes than the values have.
 *
 * A run is one byte for its form, then its values' whole bytes plane by plane, then one 64-bit word for each further
 * bit. If any value is negative, signs are folded into the lowest bit first. The top two or three bits are mostly
 * small, and may go by levels instead: for each value that has reached a level, one bit says if it reaches the next.
 */
#include <stdatomic.h>
#include <stdlib.h>

#include "checksum_of.h"
#include "short.h"

#define VALUES_PER_RUN (1 << 16) /* of a thread */
#define MAKING_COST 4             /* of a row that is also made, in rows that are only packed */
#define MULTIPLE_BITS 30
#define AS_THEY_ARE INT32_MAX /* in place of an exponent */
#define ROW_SLACK (1 + 4 * PACKED_RUN + 64) /* the most that packing one run writes */

void (*spread)(void (*)(void *, int64_t, int64_t), void *, int64_t, int64_t);

typedef struct {
    uint32_t size; /* with the head */
    int32_t exponent;
    float factor; /* of the like row */
} Head;

static int value_bytes(int64_t kind) { return kind == BYTES ? 1 : 4; }

static int rows_fit(const struct packing *job, int64_t first, int64_t end) {
    int64_t width = job->width, size = value_bytes(job->kind);
    Axis one = along(0, 1, 0);
    if (!is_range(BYTES, job->kind, FLOATS) || !is_range(0, width, MOST_ROW_BYTES / size) || width % PACKED_RUN) return 0;
    if (!is_range(first, end, INT32_MAX) || !REACHES(job->values, along(first, end, job->stride), one, width * size)) return 0;
    return !job->like || (is_range(BYTES, job->like_kind, FLOATS) && HOLDS(job->like_rows, end) &&
                          REACHES(job->like, picked(job->like_rows + first, end - first, job->like_stride), one,
                                  width * value_bytes(job->like_kind)));
}

static int64_t longest_row(const struct packing *job) {
    return sizeof(Head) + (uint64_t)job->width * value_bytes(job->kind) + job->width / PACKED_RUN;
}

/* Without quick instructions that gather and scatter bits, levels cost more than they save. */
static int levels_pay(void) {
#if defined(__x86_64__)
    return best_isa() != ISA_PLAIN && !__builtin_cpu_is("amdfam15h") && !__builtin_cpu_is("amdfam17h");
#else
    return 0;
#endif
}

#define KERNELS "packing_runs.h"
#include "each_isa.h"
#define KERNELS "packing_rows.h"
#include "each_isa.h"

static int sets_fit(const struct packing *sets, int64_t count, int64_t first, int64_t end) {
    for (int64_t set = 0; set < count; set++)
        if (!rows_fit(sets + set, first, end)) return 0;
    return 1;
}

static int64_t grain(const struct packing *sets, int64_t count, int64_t cost) {
    int64_t values = 1;
    for (int64_t set = 0; set < count; set++) values += sets[set].width;
    return 2 + VALUES_PER_RUN / cost / values;
}

/* `place` counts the sets of the parcel's rows before it. */
static uint64_t row_checksum(const struct packing *job, int64_t row, int64_t place) {
    const uint8_t *values = (const uint8_t *)job->values + row * job->stride;
    return checksum_of_runs(values, job->width * value_bytes(job->kind), (uint64_t)place << 32);
}

/* Packing */

typedef struct {
    int64_t size;
    uint64_t checksum;
} Row;

typedef struct {
    const struct packing *sets;
    int64_t set_count;
    const struct making *making;
    struct parcel *parcels;
    int64_t count, room;
    Row *rows;             /* from the first parcel's first on */
    _Atomic int64_t *left; /* of each parcel's rows */
    uint8_t *apart;        /* `room` for each row */
} Packing;

static void join_rows(const Packing *work, struct parcel *parcel) {
    int64_t first = parcel->first - work->parcels->first, end = parcel->end - work->parcels->first;
    uint64_t checksum = 0;
    parcel->size = sizeof checksum;
    for (int64_t at = first; at < end; at++) parcel->size += work->rows[at].size, checksum += work->rows[at].checksum;
    if (!(parcel->bytes = malloc(parcel->size))) return;
    uint8_t *out = (uint8_t *)memcpy(parcel->bytes, &checksum, sizeof checksum) + sizeof checksum;
    for (int64_t at = first; at < end; out += work->rows[at++].size) memcpy(out, work->apart + at * work->room, work->rows[at].size);
}

/* A row is summed and packed while its making has left it in cache. Whoever ends a parcel joins it. */
static void make_and_pack(void *given, int64_t first, int64_t end) {
    const Packing *work = given;
    for (int64_t at = first, index = 0; at < end; at++) {
        int64_t row = work->parcels->first + at;
        if (work->making) work->making->make(work->making->job, row, row + 1);
        while (index < work->count && row >= work->parcels[index].end) index++;
        if (index == work->count) continue;
        Row packed = {0};
        for (int64_t set = 0; set < work->set_count; set++) {
            packed.checksum += row_checksum(work->sets + set, row, (row - work->parcels[index].first) * work->set_count + set);
            packed.size += DISPATCH(pack_row)(work->sets + set, row, work->apart + at * work->room + packed.size);
        }
        work->rows[at] = packed;
        if (!--work->left[index]) join_rows(work, work->parcels + index);
    }
}

Status pack_rows(const struct packing *sets, End sets_end, int64_t set_count, struct parcel *parcels, End parcels_end,
                 int64_t count, const struct making *making, int64_t end) {
    REQUIRE(HOLDS(sets, set_count) && count > 0 && HOLDS(parcels, count));
    int64_t first = parcels->first, last = parcels[count - 1].end, room = ROW_SLACK;
    for (int64_t at = 0; at < count; at++)
        REQUIRE(is_range(parcels[at].first, parcels[at].end, end) && (!at || parcels[at].first == parcels[at - 1].end));
    REQUIRE(sets_fit(sets, set_count, first, end) && (!making || is_range(first, end, making->rows)));
    for (int64_t set = 0; set < set_count; set++) room += longest_row(sets + set);
    Packing work = {sets, set_count, making, parcels, count, room, calloc(last - first + 1, sizeof(Row)),
                    calloc(count, sizeof *work.left), reallocarray(NULL, last - first + 1, room)};
    Status status = work.rows && work.left && work.apart ? DONE : NO_MEMORY;
    for (int64_t at = 0; !status && at < count; at++)
        if (!(work.left[at] = parcels[at].end - parcels[at].first)) join_rows(&work, parcels + at);
    if (!status) spread(make_and_pack, &work, end - first, grain(sets, set_count, making ? MAKING_COST : 1));
    for (int64_t at = 0; !status && at < count; at++) status = parcels[at].bytes ? DONE : NO_MEMORY;
    free(work.rows), free((void *)work.left), free(work.apart);
    return making && making->status ? making->status : status;
}

void free_bytes(uint8_t *bytes) { free(bytes); }

/* Unpacking */

typedef struct {
    const uint8_t *from;
    Head head; /* as it was checked */
    int64_t row, place;
    uint64_t checksum;
} Place;

typedef struct {
    const struct packing *sets;
    int64_t set_count;
    Place *places;
    Status status;
} Unpacking;

static void unpack_and_sum(void *given, int64_t first, int64_t end) {
    Unpacking *work = given;
    for (int64_t at = first * work->set_count; at < end * work->set_count; at++) {
        const struct packing *job = work->sets + at % work->set_count;
        Place *place = work->places + at;
        if (DISPATCH(unpack_row)(job, place->row, place->head, place->from)) work->status = MALFORMED;
        else place->checksum = row_checksum(job, place->row, place->place);
    }
}

/* Whether its bytes are a checksum and so many sets of each row. */
static int find_places(const struct packed *parcel, int64_t set_count, Place *places) {
    const uint8_t *bytes = parcel->bytes, *bytes_end = parcel->bytes_end;
    if (!HOLDS(bytes, sizeof(uint64_t))) return 0;
    bytes += sizeof(uint64_t);
    for (int64_t at = 0; at < (parcel->end - parcel->first) * set_count; bytes += places[at++].head.size) {
        if (!HOLDS(bytes, sizeof(Head))) return 0;
        places[at] = (Place){bytes, .row = parcel->first + at / set_count, .place = at};
        memcpy(&places[at].head, bytes, sizeof(Head));
        if (places[at].head.size < sizeof(Head) || !HOLDS(bytes, places[at].head.size)) return 0;
    }
    return bytes == bytes_end;
}

Status unpack_rows(const struct packing *sets, End sets_end, int64_t set_count, const struct packed *parcels,
                   End parcels_end, int64_t count) {
    REQUIRE(HOLDS(sets, set_count) && HOLDS(parcels, count) && sets_fit(sets, set_count, 0, 0));
    int64_t rows = 0;
    for (const struct packed *at = parcels; at < parcels + count; rows += at->end - at->first, at++)
        REQUIRE(set_count && sets_fit(sets, set_count, at->first, at->end));
    Unpacking work = {sets, set_count, reallocarray(NULL, rows + 1, (set_count + 1) * sizeof(Place))};
    if (!work.places) return NO_MEMORY;
    Place *place = work.places;
    for (const struct packed *at = parcels; !work.status && at < parcels + count; place += (at->end - at->first) * set_count, at++)
        work.status = find_places(at, set_count, place) ? DONE : MALFORMED;
    if (!work.status) spread(unpack_and_sum, &work, rows, grain(sets, set_count, 1));
    place = work.places;
    for (const struct packed *at = parcels; !work.status && at < parcels + count; at++) {
        uint64_t checksum = 0;
        for (int64_t left = (at->end - at->first) * set_count; left; left--) checksum += place++->checksum;
        if (memcmp(&checksum, at->bytes, sizeof checksum)) work.status = MALFORMED;
    }
    free(work.places);
    return work.status;
}
