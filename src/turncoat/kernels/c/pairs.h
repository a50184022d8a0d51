/* Kernels on pairs of the rows of a block, with the conventions of combine.h. */

struct block;

#define PAIR_KEYS 4
#define PAIR_KEY_BITS 11 /* so that a keyed sum of the most rows fits 32 */

/* `again` may be null. It gets the distances of 8-bit pieces by a second way, or -1 if that finds a wrong dot product. */
Status pair_distances(const struct block *block, int64_t first, int64_t end, int fine, double *pairs, End pairs_end,
                      const int16_t *keys, End keys_end, double *again, End again_end);
Status unfold(const double *pairs, End pairs_end, int64_t rows, double *matrix, End matrix_end);
Status mark_nearest(const double *matrix, End matrix_end, int64_t rows, int64_t count, uint8_t *marks, End marks_end,
                    double *sums, End sums_end);
/* For each of `count` sets of marks, the sum of the matrix's entries between marked rows, with each pair once. */
Status add_within(const double *matrix, End matrix_end, int64_t rows, const uint8_t *marks, End marks_end, int64_t count,
                  double *sums, End sums_end);
Status select_in_turn(const double *matrix, End matrix_end, const int64_t *order, End order_end, int64_t rows,
                      int64_t neighbours, int64_t count, uint8_t *chosen, End chosen_end);
