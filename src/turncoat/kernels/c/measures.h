/* Further measurements of the rows of a block, with the conventions of combine.h. */

struct block;

/* (slices, rows) inner products with a point. */
Status products(const struct block *block, int64_t first, int64_t end, const float *point, End point_end,
                double *out, End out_end);
/* (slices, rows, 2): how many values are positive, and how many negative. */
Status count_signs(const struct block *block, int64_t first, int64_t end, double *out, End out_end);
/* (rows, count) values at columns that are counted across the slices. `first` and `end` are rows here. */
Status pick_columns(const struct block *block, int64_t first, int64_t end, const int64_t *columns, End columns_end,
                    int64_t count, float *out, End out_end);

/* (rows, others): the inner product of each row of one matrix with each of another, both `depth` wide. */
Status multiply(const double *one, End one_end, int64_t rows, const double *other, End other_end, int64_t others,
                int64_t depth, double *out, End out_end);
