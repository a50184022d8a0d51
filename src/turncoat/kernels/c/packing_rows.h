/* The rows of packing.c, compiled once per instruction set. */

#define SAMPLED_RUNS 7 /* one in so many fits the factor */

INLINE void PER_ISA(load_run)(const struct packing *job, int64_t row, int64_t at, double inverse, int32_t *restrict out) {
    const char *values = job->values + row * job->stride;
    if (job->kind == BYTES) EACH(k, PACKED_RUN) out[k] = ((const int8_t *)values)[at + k];
    else if (job->kind == INTEGERS) EACH(k, PACKED_RUN) out[k] = ((const int32_t *)values)[at + k];
    else EACH(k, PACKED_RUN) out[k] = (int32_t)(((const float *)values)[at + k] * inverse);
}

INLINE void PER_ISA(store_run)(const struct packing *job, int64_t row, int64_t at, double unit, const int32_t *restrict run) {
    char *values = job->values + row * job->stride;
    if (job->kind == BYTES) EACH(k, PACKED_RUN) ((int8_t *)values)[at + k] = run[k];
    else if (job->kind == INTEGERS) EACH(k, PACKED_RUN) ((int32_t *)values)[at + k] = run[k];
    else EACH(k, PACKED_RUN) ((float *)values)[at + k] = (float)(unit * run[k]);
}

INLINE void PER_ISA(load_like)(const struct packing *job, int64_t row, int64_t at, float *restrict out) {
    const char *like = job->like + job->like_rows[row] * job->like_stride;
    if (job->like_kind == BYTES) EACH(k, PACKED_RUN) out[k] = ((const int8_t *)like)[at + k];
    else if (job->like_kind == INTEGERS) EACH(k, PACKED_RUN) out[k] = ((const int32_t *)like)[at + k];
    else EACH(k, PACKED_RUN) out[k] = ((const float *)like)[at + k];
}

/* Adds or takes off the multiple of the like row, modulo 2^32. */
INLINE void PER_ISA(shift_by_like)(const struct packing *job, int64_t row, int64_t at, float factor, int sign, int32_t *run) {
    float like[PACKED_RUN];
    PER_ISA(load_like)(job, row, at, like);
    EACH(k, PACKED_RUN) {
        float product = factor * like[k];
        int32_t bits;
        memcpy(&bits, &product, sizeof bits);
        bits &= -((bits & INT32_MAX) < (127 + MULTIPLE_BITS) << 23); /* which is no branch, unlike a float's test */
        memcpy(&product, &bits, sizeof bits);
        run[k] = (uint32_t)run[k] + sign * (int32_t)product;
    }
}

/* By least squares, or 0 if that explains little. No subnormal number counts, whatever the receiver makes of those. */
INLINE float PER_ISA(fit)(const struct packing *job, int64_t row, double inverse) {
    double lanes[3][PACKED_RUN] = {{0}}, sums[3] = {0};
    for (int64_t at = 0; at < job->width; at += SAMPLED_RUNS * PACKED_RUN) {
        int32_t run[PACKED_RUN];
        float like[PACKED_RUN];
        PER_ISA(load_run)(job, row, at, inverse, run), PER_ISA(load_like)(job, row, at, like);
        EACH(k, PACKED_RUN) {
            double x = like[k], y = run[k];
            lanes[0][k] += x * x, lanes[1][k] += x * y, lanes[2][k] += y * y;
        }
    }
    EACH(k, PACKED_RUN) sums[0] += lanes[0][k], sums[1] += lanes[1][k], sums[2] += lanes[2][k];
    int is_in_range = fabs(sums[1]) > 1e-37 * sums[0] && fabs(sums[1]) < 1e37 * sums[0];
    return is_in_range && 8 * sums[1] * sums[1] > sums[0] * sums[2] ? sums[1] / sums[0] : 0;
}

/* Of the largest power of two whose multiples a row of floats is made of. */
INLINE int32_t PER_ISA(exponent_of)(const float *values, int64_t width) {
    double unit = ldexp(short_unit(values, width), SHORT_BITS - MULTIPLE_BITS), inverse = unit ? 1 / unit : 0;
    int32_t any = 0, differs = 0;
    if (!unit) for (int64_t k = 0; k < width; k++) differs |= ((const int32_t *)values)[k];
    else for (int64_t k = 0; k < width; k++) {
        int32_t multiple = (int32_t)(values[k] * inverse), bits;
        float back = (float)(unit * multiple);
        memcpy(&bits, &back, sizeof bits);
        any |= multiple, differs |= bits ^ ((const int32_t *)values)[k];
    }
    return differs ? AS_THEY_ARE : any ? ilogb(unit) + __builtin_ctz(any) : 0;
}

/* NULL if they pass `end`. It may write ROW_SLACK bytes past that. */
INLINE uint8_t *PER_ISA(pack_runs)(const struct packing *job, int64_t row, Head head, uint8_t *out, const uint8_t *end) {
    double inverse = ldexp(1, -head.exponent);
    for (int64_t at = 0, by_levels = levels_pay(); at < job->width; at += PACKED_RUN) {
        int32_t run[PACKED_RUN], any = 0;
        PER_ISA(load_run)(job, row, at, inverse, run);
        EACH(k, PACKED_RUN) any |= run[k];
        if (any && head.factor) PER_ISA(shift_by_like)(job, row, at, head.factor, -1, run);
        if (any) out = PER_ISA(pack_run)(run, by_levels, out);
        else *out++ = ZEROS;
        if (out > end) return NULL;
    }
    return out;
}

/* Returns its size. */
static int64_t PER_ISA(pack_row)(const struct packing *given, int64_t row, uint8_t *start) {
    const struct packing copy = *given, *job = &copy; /* which no store can change */
    const float *floats = (const float *)(job->values + row * job->stride);
    uint8_t *runs = start + sizeof(Head), *out;
    Head head = {.exponent = job->kind == FLOATS ? PER_ISA(exponent_of)(floats, job->width) : 0};
    if (head.exponent == AS_THEY_ARE) {
        memcpy(runs, floats, job->width * sizeof *floats), out = runs + job->width * sizeof *floats;
    } else {
        /* Differences may need more bits than the values, which by themselves always fit. */
        head.factor = job->like ? PER_ISA(fit)(job, row, ldexp(1, -head.exponent)) : 0;
        while (!(out = PER_ISA(pack_runs)(job, row, head, runs, start + longest_row(job)))) head.factor = 0;
    }
    head.size = out - start;
    memcpy(start, &head, sizeof head);
    return head.size;
}

static int PER_ISA(unpack_row)(const struct packing *given, int64_t row, Head head, const uint8_t *start) {
    const struct packing copy = *given, *job = &copy;
    const uint8_t *from = start + sizeof head, *end = start + head.size;
    if (head.exponent == AS_THEY_ARE) {
        if (job->kind != FLOATS || end - from != job->width * (int64_t)sizeof(float)) return -1;
        return memcpy(job->values + row * job->stride, from, end - from), 0;
    }
    if (head.factor && !job->like) return -1;
    uint8_t last[2 * LONGEST_READ]; /* so that no run reads past the row */
    double unit = ldexp(1, head.exponent);
    for (int64_t at = 0, is_in_last = 0; at < job->width; at += PACKED_RUN) {
        if (from >= end) return -1;
        if (!is_in_last && end - from < LONGEST_READ)
            memcpy(last, from, end - from), end = last + (end - from), from = last, is_in_last = 1;
        int32_t run[PACKED_RUN];
        if (*from == ZEROS) memset(run, 0, sizeof run), from++;
        else if (!(from = PER_ISA(unpack_run)(from, run))) return -1;
        else if (head.factor) PER_ISA(shift_by_like)(job, row, at, head.factor, 1, run);
        PER_ISA(store_run)(job, row, at, unit, run);
    }
    return from == end ? 0 : -1;
}
