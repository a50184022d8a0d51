/* What Python may call in old_sums.c. */

struct block;

void quantise(const double *weights, int64_t slices, int64_t rows, int64_t largest_value, int16_t *out,
              double *units);
void quantise_for_grid(const double *weights, int64_t slices, int64_t rows, int64_t largest_value, int32_t *out,
                       double *units);
/* Adds to (slices, sets, width) sums, for (sets, slices, rows) weights. The second set weighs squares. */
void old_sums(const struct block *block, int64_t first, int64_t end, const int32_t *weights, int64_t slices, int sets,
              int has_fractions, uint32_t *out);
