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
} Place;

typedef struct {
    const struct packing *job;
    uint8_t *apart, *out;
    int64_t room, *offsets;
    const Place *places;
    int status;
} Work;

static int64_t longest_row(const struct packing *job) {
    return sizeof(Head) + job->width * (job->kind == BYTES ? 1 : 4) + job->width / PACKED_RUN;
}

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

void pack_rows(const struct packing *job, int64_t rows, uint8_t *apart, int64_t room, int64_t *offsets) {
    spread(DISPATCH(pack_rows), &(Work){job, apart, NULL, room, offsets}, rows, 1 + VALUES_PER_RUN / job->width);
    offsets[0] = 0;
    for (int64_t row = 0; row < rows; row++) offsets[row + 1] += offsets[row];
}

static void copy_rows(void *given, int64_t first, int64_t end) {
    const Work *work = given;
    for (int64_t row = first; row < end; row++)
        memcpy(work->out + work->offsets[row], work->apart + row * work->room, work->offsets[row + 1] - work->offsets[row]);
}

void join_rows(int64_t rows, uint8_t *apart, int64_t room, int64_t *offsets, uint8_t *out) {
    spread(copy_rows, &(Work){NULL, apart, out, room, offsets}, rows, 1 + 128 * VALUES_PER_RUN / room);
}

int unpack_rows(const struct packing *job, int64_t buffers, uint8_t **from, uint8_t **ends, const int64_t *firsts,
                const int64_t *counts) {
    int64_t rows = 0, found = 0;
    for (int64_t at = 0; at < buffers; at++) rows += counts[at];
    Place *places = malloc((rows + 1) * sizeof *places);
    for (int64_t at = 0; places && at < buffers; at++)
        for (int64_t row = firsts[at]; row < firsts[at] + counts[at] && ends[at] - from[at] >= (int64_t)sizeof(Head); row++) {
            Head head;
            memcpy(&head, from[at], sizeof head);
            if (head.size < sizeof head || head.size > ends[at] - from[at]) break;
            places[found++] = (Place){from[at], row};
            from[at] += head.size;
        }
    Work work = {job, .places = places, .status = found < rows ? -1 : 0};
    if (!work.status) spread(DISPATCH(unpack_rows), &work, rows, 1 + VALUES_PER_RUN / job->width);
    free(places);
    return work.status;
}
