/* Kernels on pairs of the rows of a block, with the conventions of combine.h. */

struct block;

Status pair_distances(const struct block *block, int64_t first, int64_t end, int fine, double *pairs, End pairs_end);
Status unfold(const double *pairs, End pairs_end, int64_t rows, double *matrix, End matrix_end);
Status mark_nearest(const double *matrix, End matrix_end, int64_t rows, int64_t count, uint8_t *marks, End marks_end,
                    double *sums, End sums_end);
Status select_in_turn(const double *matrix, End matrix_end, const int64_t *order, End order_end, int64_t rows,
                      int64_t neighbours, int64_t count, uint8_t *chosen, End chosen_end);
