/* The means of many subsets of the rows, a strip at a time, by the plan of combine_mixing.h. */

#define EACH_PART(part) UNROLLED(part, LANES / VECTOR_LANES)
#define AT(rows, place) ((PER_ISA(floats) *)((char *)(rows) + (size_t)(place) * PLACE_BYTES))

#undef PARTS
#undef SCALE
#ifdef HALF
#define PARTS 1
#define SCALE (PLACE_BYTES * VECTOR_LANES / LANES)
#else
#define PARTS (LANES / VECTOR_LANES)
#define SCALE PLACE_BYTES
#endif
#define IN(rows, place) ((PER_ISA(floats) *)((char *)(rows) + (size_t)(place) * SCALE))
INLINE void PER_ISA(add_word)(const struct word_plan *plan, const float (*values)[LANES], int rows,
                              float shrink, PER_ISA(floats) *table, void *sums, int part) {
    for (int row = 0; row < rows; row++)
        UNROLLED(k, PARTS) table[(1 + row) * PARTS + k] = shrink * AT(values + row, 0)[part + k];
    for (int64_t n = 0, count = plan->addition_count; n < count; n++) {
        PER_ISA(floats) *left = IN(table, plan->additions[n][0]), *right = IN(table, plan->additions[n][1]);
        UNROLLED(k, PARTS) table[(1 + TABLE_ROWS + n) * PARTS + k] = left[k] + right[k];
    }
    for (const struct term *term = plan->terms, *end = term + plan->term_count; term < end; term++) {
        PER_ISA(floats) *stored = IN(sums, term->subset), *entry[WORD_BYTES], sum[PARTS];
#ifdef MPF
        __builtin_prefetch((char *)stored + 1024);
#endif
        UNROLLED(k, PARTS) sum[k] = stored[k];
        UNROLLED(word, G) {
#if IDX == 1
            UNROLLED(byte, WORD_BYTES) entry[byte] = IN(table, ((const place *)term)[word * 4 + byte]);
#elif IDX == 2
            UNROLLED(h, 2) {
                uint32_t places = ((const uint32_t *)term)[word * 2 + h];
                entry[2 * h] = IN(table, (place)places), entry[2 * h + 1] = IN(table, places >> 16);
            }
#else
            uint64_t places = term->places[word];
            UNROLLED(byte, WORD_BYTES) entry[byte] = IN(table, (place)(places >> byte * PLACE_BITS));
#endif
#ifdef ORD
            PER_ISA(floats) a[PARTS], b[PARTS];
#define PIN(x) UNROLLED(k, PARTS) __asm__ volatile("" : "+x"(x[k]))
            UNROLLED(k, PARTS) a[k] = entry[0][k]; PIN(a);
            UNROLLED(k, PARTS) b[k] = entry[2][k]; PIN(b);
            UNROLLED(k, PARTS) a[k] += entry[1][k]; PIN(a);
            UNROLLED(k, PARTS) b[k] += entry[3][k]; PIN(b);
            UNROLLED(k, PARTS) sum[k] += a[k] + b[k];
#else
            UNROLLED(k, PARTS) sum[k] += (entry[0][k] + entry[1][k]) + (entry[2][k] + entry[3][k]);
#endif
        }
        UNROLLED(k, PARTS) stored[k] = sum[k];
    }
}

/* Fills one strip of `source->result`. The strips of a run of columns must be asked for in order. */
static void PER_ISA(fill_strip)(struct source *source, int64_t slice, int64_t column, int strip) {
    if (strip == 0) PER_ISA(decode_strips)(source->block, slice, column, source->decoded);
    if (!source->subsets) return;
    plan_slice(source, slice);
    float (*values)[LANES] = source->decoded.values + strip * source->decoded.stride;
    float (*sums)[LANES] = source->result.values + strip * source->result.stride;
    int64_t count = source->subsets->count, rows = source->block->rows;
#ifdef HALF
    PER_ISA(floats) half[count];
    EACH_PART(part) {
        memset(half, 0, sizeof half);
        for (int64_t row = 0; row < rows; row += TABLE_ROWS)
            PER_ISA(add_word)(source->words + row / TABLE_ROWS, values + row, LEAST(TABLE_ROWS, rows - row),
                              source->shrink, (void *)source->table, half, part);
        for (int64_t i = 0; i < count; i++) AT(sums + i, 0)[part] = half[i];
    }
#else
    memset(sums, 0, count * sizeof *sums);
    for (int64_t row = 0; row < rows; row += TABLE_ROWS)
        PER_ISA(add_word)(source->words + row / TABLE_ROWS, values + row, LEAST(TABLE_ROWS, rows - row),
                          source->shrink, (void *)source->table, sums, 0);
#endif
    for (int64_t i = 0; i < count; i++) {
        float divisor = source->divisors[i], *mean = sums[i];
        if (source->twins[i] != i) {
            memcpy(mean, sums[source->twins[i]], sizeof *sums);
            continue;
        }
        EACH_LANE(k, LANES) {
            float value = LEAST(mean[k] / divisor, FLT_MAX); /* rounding may carry it just past that */
            mean[k] = value > -FLT_MAX ? value : -FLT_MAX;
        }
    }
}

static int PER_ISA(subset_means)(const struct block *block, int64_t first, int64_t end,
                                 const struct subsets *subsets, float *out) {
    struct source source;
    if (open_source(&source, block, subsets)) return -1;
    struct strips means = source.result;
    for (int64_t slice = first; slice < end; slice++)
        for (int64_t column = 0; column < block->width; column += STRIPS * LANES) {
            for (int strip = 0; strip < STRIPS; strip++) PER_ISA(fill_strip)(&source, slice, column, strip);
            for (int64_t i = 0; i < subsets->count; i++)
                UNROLLED(strip, STRIPS)
                    memcpy(out + (slice * subsets->count + i) * block->width + column + strip * LANES,
                           means.values[strip * means.stride + i], sizeof *means.values);
        }
    close_source(&source);
    return 0;
}
