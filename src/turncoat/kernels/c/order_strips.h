/* Sixteen columns of every row, side by side in memory, for kernels that work down the columns.
 *
 * Pieces lie pages apart, and a line at a time from each is as slow as the sorting itself. So a tile of
 * several lines of every row is first copied, still encoded, into the second-level cache.
 */

#if ISA == ISA_PLAIN
#define TILE_BYTES 512 /* of each row */
#define TILE_ROWS_AHEAD 6

typedef float (*strip)[LANES];

struct tile {
    struct block block; /* a copy, which the compiler knows that no store changes */
    char *values; /* (strips, rows, LANES) */
    int64_t stride; /* bytes from one strip to the next */
    float *scales; /* of 8-bit pieces */
    int64_t slice, column; /* of the strip that is open */
    const void *open;
    int64_t prefetched; /* rows of the next tile */
};

/* A strip is sorted with its rows rounded up to a power of two. */
INLINE int64_t padded_rows(int64_t rows) {
    int64_t padded = LANES;
    while (padded < rows) padded *= 2;
    return padded;
}

INLINE int tile_columns(const struct block *block) { return TILE_BYTES / (block->is_float ? sizeof(float) : 1); }

/* An odd number of lines from strip to strip puts them in different cache sets. */
static struct tile allocate_tile(const struct block *block) {
    int64_t strips = tile_columns(block) / LANES;
    int64_t stride = ((block->rows * TILE_BYTES / strips / LINE_BYTES + 1) | 1) * LINE_BYTES;
    char *values = allocate(strips * stride + block->rows * sizeof(float));
    return (struct tile){*block, values, stride, values ? (float *)(values + strips * stride) : NULL};
}

/* Asks for the next tile's share of `done` rows of this strip. A little at a time, that costs no wait. */
INLINE void prefetch_next_tile(struct tile *tile, int64_t done) {
    const struct block *block = &tile->block;
    int64_t columns = tile_columns(block), within = tile->column & (columns - 1);
    int64_t next = tile->column - within + columns, count = LEAST(columns, block->width - next);
    for (; count > 0 && tile->prefetched * columns < within * block->rows + done * LANES; tile->prefetched++)
        prefetch_run(block, tile->slice, tile->prefetched, next, count);
}
#endif

INLINE void PER_ISA(copy_tile)(const struct tile tile, const int size) {
    const struct block *block = &tile.block;
    int count = LEAST(TILE_BYTES / size, block->width - tile.column);
    for (int64_t row = 0; row < block->rows; row++) {
        const char *from = piece_at(block, tile.slice, row, tile.column);
        if (row + TILE_ROWS_AHEAD < block->rows && !tile.column)
            prefetch_run(block, tile.slice, row + TILE_ROWS_AHEAD, 0, count);
        for (int at = 0; at < count / LANES; at++)
            memcpy(tile.values + at * tile.stride + row * LANES * size, from + at * LANES * size, LANES * size);
        tile.scales[row] = (float)scale_at(block, tile.slice, row);
    }
}

/* The strips of a slice must be opened in order. */
static void PER_ISA(open_strip)(struct tile *tile, int64_t slice, int64_t column) {
    int64_t within = column % tile_columns(&tile->block);
    if (!tile->open || slice != tile->slice || column - within > tile->column) {
        tile->slice = slice, tile->column = column - within, tile->prefetched = 0;
        if (tile->block.is_float) PER_ISA(copy_tile)(*tile, sizeof(float));
        else PER_ISA(copy_tile)(*tile, sizeof(int8_t));
    }
    tile->column = column, tile->open = tile->values + within / LANES * tile->stride;
}

/* `count` rows of the open strip: those listed, or else the first. */
INLINE void PER_ISA(decode_rows)(const struct tile *given, const int32_t *listed, int count, strip restrict out) {
    const struct tile tile = *given;
    for (int k = 0; k < count && tile.block.is_float; k++) {
        int64_t row = listed ? listed[k] : k;
        const float *values = (const float *)tile.open + row * LANES;
        double scale = scale_at(&tile.block, tile.slice, row);
        if (scale == 1) memcpy(out[k], values, sizeof *out);
        else EACH_LANE(lane, LANES) out[k][lane] = (float)(scale * values[lane]);
    }
    for (int k = 0; k < count && !tile.block.is_float; k++) {
        int64_t row = listed ? listed[k] : k;
        UNROLLED(part, LANES / VECTOR_LANES)
            ((PER_ISA(floats) *)out[k])[part] =
                tile.scales[row] * PER_ISA(widen)((const int8_t *)tile.open + row * LANES + part * VECTOR_LANES);
    }
}
