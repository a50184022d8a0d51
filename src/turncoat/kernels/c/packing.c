/* Lossless packing of what hosts send each other.
 *
 * A row is its head and its runs. Floats become multiples of a power of two, or else stay as they are. What is packed
 * is the difference from a multiple of a like row, unless that takes more bytes than the values have.
 *
 * A run is one byte for its form, then its values' whole bytes plane by plane, then one 64-bit word for each further
 * bit. If any value is negative, signs are folded into the lowest bit first. The top two or three bits are mostly
 * small, and may go by levels instead: for each value that has reached a level, one bit says if it reaches the next.
 */
#include <stdlib.h>

#include "short.h"

#define VALUES_PER_RUN (1 << 15) /* of a thread */
#define MULTIPLE_BITS 30
#define AS_THEY_ARE INT32_MAX /* in place of an exponent */
#define ROW_SLACK (1 + 4 * PACKED_RUN + 64) /* the most that packing one run writes */

void (*spread)(void (*)(void *, int64_t, int64_t), void *, int64_t, int64_t);

typedef struct {
    uint32_t size; /* with the head */
    int32_t exponent;
    float factor; /* of the like row */
} Head;

typedef struct {
    const uint8_t *from;
    int64_t row;
    Head head; /* as it was checked */
} Place;

typedef struct {
    const struct packing *job;
    uint8_t *apart, *out;
    int64_t room, *offsets;
    const Place *places;
    Status status;
} Work;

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

static int64_t grain(const struct packing *job) { return 1 + VALUES_PER_RUN / (job->width ?: 1); }

int64_t row_room(const struct packing *job) { return longest_row(job) + ROW_SLACK; }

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

Status pack_rows(const struct packing *job, int64_t rows, uint8_t *apart, End apart_end, int64_t room,
                 int64_t *offsets, End offsets_end) {
    REQUIRE(rows_fit(job, 0, rows) && room >= row_room(job) && HOLDS(apart, rows, room) && HOLDS(offsets, rows + 1));
    spread(DISPATCH(pack_rows), &(Work){job, apart, NULL, room, offsets}, rows, grain(job));
    offsets[0] = 0;
    for (int64_t row = 0; row < rows; row++) offsets[row + 1] += offsets[row];
    return DONE;
}

static void copy_rows(void *given, int64_t first, int64_t end) {
    const Work *work = given;
    for (int64_t row = first; row < end; row++)
        memcpy(work->out + work->offsets[row], work->apart + row * work->room, work->offsets[row + 1] - work->offsets[row]);
}

Status join_rows(int64_t rows, uint8_t *apart, End apart_end, int64_t room,
                 int64_t *offsets, End offsets_end, uint8_t *out, End out_end) {
    REQUIRE(room > 0 && HOLDS(apart, rows, room) && HOLDS(offsets, rows + 1) && HOLDS(out, offsets[rows]));
    for (int64_t row = 0; row < rows; row++)
        REQUIRE(is_range(offsets[row], offsets[row + 1], INT64_MAX) && offsets[row + 1] - offsets[row] <= room);
    spread(copy_rows, &(Work){NULL, apart, out, room, offsets}, rows, 1 + 128 * VALUES_PER_RUN / room);
    return DONE;
}

Status unpack_rows(const struct packing *job, struct packed *buffers, End buffers_end, int64_t count) {
    REQUIRE(HOLDS(buffers, count) && rows_fit(job, 0, 0));
    int64_t rows = 0, found = 0;
    for (const struct packed *at = buffers; at < buffers + count; rows += at->end - at->first, at++)
        REQUIRE(rows_fit(job, at->first, at->end));
    Place *places = malloc((rows + 1) * sizeof *places);
    if (!places) return NO_MEMORY;
    for (struct packed *at = buffers; at < buffers + count; at++)
        for (int64_t row = at->first; row < at->end && HOLDS(at->bytes, sizeof(Head)); row++) {
            Head head;
            memcpy(&head, at->bytes, sizeof head);
            if (head.size < sizeof head || !HOLDS(at->bytes, head.size)) break;
            places[found++] = (Place){at->bytes, row, head};
            at->bytes += head.size;
        }
    Work work = {job, .places = places, .status = found < rows ? MALFORMED : DONE};
    if (!work.status) spread(DISPATCH(unpack_rows), &work, rows, grain(job));
    free(places);
    return work.status;
}
