/* Squared distances between all pairs of pieces, in the manner of a matrix product.
 *
 * Rows are packed as 32-bit words. A panel of rows is turned so that each has a lane, and every later
 * row's words are multiplied into it. So no sum runs across lanes, and the panel stays in cache.
 *
 * 8-bit pieces go through their exact integer dot products. float32 pieces are subtracted first,
 * because dot products cancel for close points far from zero. A sum that leaves the range in which
 * float32 is accurate is done again in doubles.
 */

#define PACKED_WORDS 2048 /* of one row: floats, or pairs of 16-bit values */
#define PASSES LANES
#define DEPTH (PACKED_WORDS / PASSES) /* words of a row in one pass */
#define PANEL_VECTORS 2
#define PANEL (PANEL_VECTORS * VECTOR_LANES)
#define TILE (ISA == ISA_AVX512 ? 8 : ISA == ISA_AVX2 ? 6 : 4) /* rows whose sums fit the registers */
#define LARGEST_PANEL (PANEL_VECTORS * LANES)
#define PACKED_ROWS_AHEAD 6
#define TREE_LEVELS 4 /* that join the 16 sums of a pair of float32 rows */
#define SMALLEST_ACCURATE_SUM 1e-30f

#if ISA == ISA_PLAIN
enum form { AS_FLOATS, AS_SHORTS, AS_BYTES };

/* One run of columns of every row. */
struct packed {
    const struct block *block;
    int64_t slice, column;
    int count; /* of columns */
    int32_t (*words)[DEPTH]; /* (passes, room), so that a pass reads memory in one run */
    void *sums; /* (levels or panels, room, panel): of every row with those of a panel */
    double *norms; /* squared */
    int32_t *totals; /* of each row's 8-bit values */
    int64_t room;
    struct second_way *second_way; /* or null */
};

/* Sum k of a pair of float32 rows takes columns k, k + 16, ... Neighbours in this order are then added. */
static const int ORDER_OF_SUMS[LANES] = {0, 8, 4, 12, 2, 10, 6, 14, 1, 9, 5, 13, 3, 11, 7, 15};

INLINE int is_accurate(float sum) { return !((sum < SMALLEST_ACCURATE_SUM) | (sum > FLT_MAX)); }
#endif

INLINE PER_ISA(integers) PER_ISA(add_word_pair)(PER_ISA(integers) sum, PER_ISA(integers) panel,
                                                PER_ISA(integers) row, const enum form form) {
    if (form == AS_FLOATS)
        return (PER_ISA(integers))PER_ISA(add_square)((PER_ISA(floats))sum,
                                                      (PER_ISA(floats))row - (PER_ISA(floats))panel);
#if ISA == ISA_AVX512
    if (form == AS_BYTES) { /* written out, because this instruction set does not promise it */
        __asm__("vpdpbusd %2, %1, %0" : "+v"(sum) : "v"(panel), "v"(row));
        return sum;
    }
#endif
    return PER_ISA(add_products)(sum, panel, row);
}

/* Each level interleaves the first half of the rows with the second. */
INLINE void PER_ISA(transpose)(PER_ISA(integers) *rows) {
    UNROLLED(level, __builtin_ctz(VECTOR_LANES)) {
        PER_ISA(integers) mixed[VECTOR_LANES];
        UNROLLED(i, VECTOR_LANES) mixed[i] = PER_ISA(interleave)(rows[i / 2], rows[(i + VECTOR_LANES) / 2], i % 2);
        UNROLLED(i, VECTOR_LANES) rows[i] = mixed[i];
    }
}

/* Takes `depth` words of one pass, of the panel at `side` and all rows from there. It adds to the
 * earlier passes: integers all in one sum, and floats as in a binary counter.
 */
INLINE void PER_ISA(multiply_panel)(const struct packed *packed, int32_t (*packed_rows)[DEPTH], void *into,
                                    int64_t side, int depth, int pass, const enum form form) {
    int64_t room = packed->room;
    PER_ISA(integers) panel[DEPTH][PANEL_VECTORS];
    PER_ISA(integers) (*stored)[PANEL_VECTORS] = into;
    /* The byte instruction takes one side unsigned, so the panel is raised by 128. */
    for (int k = 0; k < depth; k += VECTOR_LANES)
        for (int j = 0; j < PANEL_VECTORS; j++) {
            PER_ISA(integers) square[VECTOR_LANES];
            UNROLLED(i, VECTOR_LANES) square[i] = *(PER_ISA(integers) *)(packed_rows[side + j * VECTOR_LANES + i] + k);
            PER_ISA(transpose)(square);
            UNROLLED(i, VECTOR_LANES) panel[k + i][j] = square[i] ^ (int32_t)(form == AS_BYTES ? 0x80808080 : 0);
        }
    int joined = form == AS_FLOATS ? __builtin_ctz(~pass) : pass > 0, level = form == AS_FLOATS ? joined : 0;
    for (int64_t top = side, rows = packed->block->rows; top < rows; top += TILE) {
        PER_ISA(integers) sums[TILE][PANEL_VECTORS] = {{{0}}};
        _Pragma("GCC unroll 2") for (int64_t k = 0; k < depth; k++) {
            __builtin_prefetch(packed_rows[top + TILE] + k * TILE);
            UNROLLED(i, TILE) {
                PER_ISA(integers) row = packed_rows[top + i][k] + (PER_ISA(integers)){0};
                UNROLLED(j, PANEL_VECTORS)
                    sums[i][j] = PER_ISA(add_word_pair)(sums[i][j], panel[k][j], row, form);
            }
        }
        UNROLLED(i, TILE)
            UNROLLED(j, PANEL_VECTORS) {
                PER_ISA(integers) sum = sums[i][j];
                for (int earlier = 0; earlier < joined; earlier++) {
                    PER_ISA(integers) part = stored[earlier * room + top + i][j];
                    sum = form != AS_FLOATS ? sum + part
                                            : (PER_ISA(integers))((PER_ISA(floats))sum + (PER_ISA(floats))part);
                }
                stored[level * room + top + i][j] = sum;
            }
    }
}

static double PER_ISA(distance_in_doubles)(const struct packed *packed, int64_t i, int64_t j) {
    _Alignas(LINE_BYTES) float one[PACKED_WORDS], other[PACKED_WORDS];
    int pass = 0;
    while (pass < PASSES && !memcmp(packed->words + pass * packed->room + i,
                                    packed->words + pass * packed->room + j, sizeof *packed->words))
        pass++;
    if (pass == PASSES) return 0;
    decode_run(packed->block, packed->slice, i, packed->column, packed->count, one);
    decode_run(packed->block, packed->slice, j, packed->column, packed->count, other);
    return PER_ISA(float_distance)(one, 1, other, packed->count, one);
}

static void PER_ISA(add_float_pairs)(const struct packed *packed, double *pairs) {
    int64_t rows = packed->block->rows;
    int depth = packed->count / LANES;
    const float (*sums)[PANEL] = (const float (*)[PANEL])packed->sums + TREE_LEVELS * packed->room;
    for (int64_t row = 0; row < rows; row++) {
        _Alignas(LINE_BYTES) int32_t values[DEPTH][LANES], words[PASSES][DEPTH];
        prefetch_run(packed->block, packed->slice, LEAST(row + 1, rows - 1), packed->column, packed->count);
        decode_run(packed->block, packed->slice, row, packed->column, packed->count, (float *)values);
        memset(values + depth, 0, (DEPTH - depth) * sizeof *values);
        for (int k = 0; k < DEPTH; k++)
            UNROLLED(pass, PASSES) words[pass][k] = values[k][ORDER_OF_SUMS[pass]];
        for (int pass = 0; pass < PASSES; pass++)
            memcpy(packed->words + pass * packed->room + row, words[pass], sizeof *words);
    }
    for (int64_t side = 0; side < rows; side += PANEL) {
        for (int pass = 0; pass < PASSES; pass++)
            PER_ISA(multiply_panel)(packed, packed->words + pass * packed->room, packed->sums, side, depth, pass,
                                    AS_FLOATS);
        for (int64_t i = side; i < rows; i++) {
            double *restrict row_pairs = pairs + pair_index(i, side);
            int count = LEAST(PANEL, i - side), inaccurate = 0;
            for (int k = 0; k < count; k++) inaccurate += !is_accurate(sums[i][k]);
            if (!inaccurate)
                for (int k = 0; k < count; k++) row_pairs[k] += sums[i][k];
            else
                for (int k = 0; k < count; k++)
                    row_pairs[k] +=
                        is_accurate(sums[i][k]) ? sums[i][k] : PER_ISA(distance_in_doubles)(packed, i, side + k);
        }
    }
}

/* One pass's columns of every row, whose squares and totals it adds to those of the earlier passes. */
INLINE void PER_ISA(pack_integers)(const struct packed *packed, int from, int count, const enum form form) {
    count &= -LINE_BYTES; /* as it is already, which the compiler cannot know */
    for (int64_t row = 0, rows = packed->block->rows; row < rows; row++) {
        const int8_t *restrict values = piece_at(packed->block, packed->slice, row, packed->column + from);
        int16_t *restrict wide = (int16_t *)packed->words[row];
        int32_t squares = 0, total = 0;
        prefetch_run(packed->block, packed->slice, LEAST(row + PACKED_ROWS_AHEAD, rows - 1), packed->column + from,
                     count);
        for (int k = 0; k < count; k++) {
            if (form == AS_BYTES) ((int8_t *)wide)[k] = values[k], total += values[k];
            else wide[k] = values[k];
            squares += values[k] * values[k];
        }
        packed->norms[row] = (from ? packed->norms[row] : 0) + squares;
        packed->totals[row] = (from ? packed->totals[row] : 0) + total;
    }
}

/* It takes the rows' squared lengths from the dot products, and uses up their room and that of the packed words. */
static void PER_ISA(add_pairs_again)(const struct packed *packed, const enum form form) {
    struct second_way *way = packed->second_way;
    const int32_t (*dots)[PANEL] = packed->sums;
    int32_t *of_row = packed->words[0];
    __int128 forms[PAIR_KEYS] = {0};
    for (int64_t i = 0; i < way->block->rows; i++) {
        int32_t raised = form == AS_BYTES ? -INT8_MIN * packed->totals[i] : 0;
        for (int64_t side = 0; side <= i; side += PANEL)
            EACH_LANE(j, PANEL) of_row[side + j] = dots[side / PANEL * packed->room + i][j] - raised;
        PER_ISA(add_row_again)(way, packed->slice, i, of_row, packed->norms, forms);
    }
    for (int from = 0; from < packed->count; from += KEYED_COLUMNS)
        PER_ISA(subtract_lengths)(way, packed->slice, packed->column + from, LEAST(KEYED_COLUMNS, packed->count - from), forms);
    for (int key = 0; key < PAIR_KEYS; key++) way->is_wrong |= forms[key] != 0;
}

/* All panels take a pass while it is in the second-level cache, so each has sums of its own. */
INLINE void PER_ISA(add_integer_pairs)(const struct packed *packed, double *restrict pairs,
                                       const enum form form) {
    const int size = form == AS_BYTES ? sizeof(int8_t) : sizeof(int16_t), per_pass = sizeof *packed->words / size;
    int64_t rows = packed->block->rows, room = packed->room;
    const double *scales = packed->block->scales + packed->slice * rows;
    double *norms = packed->norms;
    int32_t (*dots)[PANEL] = packed->sums;
    for (int from = 0; from < packed->count; from += per_pass) {
        int count = LEAST(per_pass, packed->count - from);
        PER_ISA(pack_integers)(packed, from, count, form);
        for (int64_t side = 0; side < rows; side += PANEL)
            PER_ISA(multiply_panel)(packed, packed->words, dots + side / PANEL * room, side,
                                    count * size / sizeof(int32_t), from / per_pass, form);
    }
    for (int64_t i = 0; i < rows; i++) {
        int32_t raised = form == AS_BYTES ? -INT8_MIN * packed->totals[i] : 0;
        norms[i] *= scales[i] * scales[i];
        for (int64_t side = 0; side < i; side += PANEL)
            for (int64_t j = side; j < LEAST(side + PANEL, i); j++) {
                int32_t dot = dots[side / PANEL * room + i][j - side] - raised;
                double sum = norms[i] + norms[j] - 2 * (scales[i] * scales[j] * dot);
                pairs[pair_index(i, j)] += sum < 0 ? 0 : sum;
            }
    }
    if (packed->second_way && rows) PER_ISA(add_pairs_again)(packed, form);
}

static int PER_ISA(add_pair_distances)(const struct block *block, int64_t first, int64_t end, double *pairs,
                                       struct second_way *second_way) {
    int64_t chunk = PACKED_WORDS * sizeof(int32_t) / (block->is_float ? sizeof(float) : sizeof(int16_t));
    int64_t room = block->rows + LARGEST_PANEL; /* the last panel and tile may reach past the rows */
    int passes = block->is_float ? PASSES : 1; /* that are packed at once */
    size_t sums_bytes = (block->is_float ? TREE_LEVELS + 1 : room / PANEL) * PANEL * sizeof(int32_t);
    struct packed packed = {block, .room = room, .second_way = second_way};
    size_t row_bytes = passes * sizeof *packed.words + sums_bytes + sizeof(double) + sizeof(int32_t);
    packed.words = allocate(room * row_bytes);
    if (!packed.words) return -1;
    packed.sums = packed.words + passes * room;
    packed.norms = (double *)((char *)packed.sums + room * sums_bytes);
    packed.totals = (int32_t *)(packed.norms + room);
    for (int pass = 0; pass < passes; pass++)
        memset(packed.words + pass * room + block->rows, 0, LARGEST_PANEL * sizeof *packed.words);
    for (packed.slice = first; packed.slice < end; packed.slice++)
        for (packed.column = 0; packed.column < block->width; packed.column += chunk) {
            packed.count = LEAST(chunk, block->width - packed.column);
            if (block->is_float) PER_ISA(add_float_pairs)(&packed, pairs);
#if ISA == ISA_AVX512
            else if (__builtin_cpu_supports("avx512vnni")) PER_ISA(add_integer_pairs)(&packed, pairs, AS_BYTES);
#endif
            else PER_ISA(add_integer_pairs)(&packed, pairs, AS_SHORTS);
        }
    free(packed.words);
    return 0;
}
