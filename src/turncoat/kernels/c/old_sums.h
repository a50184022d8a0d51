/* What Python may call in old_sums.c. */

struct block;

Status quantise(const double *weights, End weights_end, int64_t slices, int64_t rows, int64_t largest_value,
                int16_t *out, End out_end, double *units, End units_end);
Status quantise_for_grid(const double *weights, End weights_end, int64_t slices, int64_t rows, int64_t largest_value,
                         int32_t *out, End out_end, double *units, End units_end);
/* Adds to (slices, sets, width) sums, for (sets, slices, rows) weights. The second set weighs squares. */
Status old_sums(const struct block *block, int64_t first, int64_t end, const int32_t *weights, End weights_end,
                int64_t slices, int sets, int has_fractions, uint32_t *out, End out_end);
