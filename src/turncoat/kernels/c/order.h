/* Kernels that work down the columns of a block, with the conventions of combine.h. */

struct block;

extern void (*spread)(void (*)(void *, int64_t, int64_t), void *, int64_t, int64_t);

/* Each column's lowest and highest value. */
Status extremes(const struct block *block, int64_t first, int64_t end, float *lowest, End lowest_end, float *highest,
                End highest_end);

/* `count` subsets of the rows, as (slices, words, count) bits. A `stride` of 0 gives all slices the same. */
Status subset_means(const struct block *block, int64_t first, int64_t end, const uint32_t *subsets, End subsets_end,
                    int64_t stride, int64_t count, float *out, End out_end);
/* Of the block's rows, or of the means of `subsets` if they are given. The threads share that many `runs`. */
Status middle_mean(const struct block *block, int64_t slices, int64_t runs, const uint32_t *subsets, End subsets_end,
                   int64_t stride, int64_t count, int64_t keep, int by_value, float *out, End out_end);
