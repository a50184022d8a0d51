/* The loops of codec.c, compiled once per instruction set. */

#include "vector.h"

#ifndef ROUNDED_AT_ONCE
#define ROUNDED_AT_ONCE (4 * LANES)
#define SQUARED_AT_ONCE 65536 /* values, whose squares fit 32 bits */
#define PREFETCH_BYTES 2048
#define PREFETCH_ONCE(address) __builtin_prefetch((const char *)(address) + PREFETCH_BYTES, 0, 0)
#endif
#undef FORMED_AT_ONCE
#define FORMED_AT_ONCE (ISA == ISA_AVX512 ? 8 : 4) /* vectors */

/* Forms `vectors` vectors of `lanes` values each, at `at` in the piece and `column` in the terms. */
INLINE Vector PER_ISA(form_vectors)(const Piece *piece, ParentKind kind, const Terms *terms, size_t at,
                                    size_t column, size_t vectors, size_t lanes, Vector peak) {
    Vector sums[FORMED_AT_ONCE], parent_factor = v_all(piece->parent_factor);
    UNROLL for (size_t v = 0; v < vectors; v++) {
        size_t place = at + v * LANES;
        if (kind == INT8_PARENT) {
            const int8_t *parent = (const int8_t *)piece->parent + place;
            if (v % 4 == 0) PREFETCH_ONCE(parent);
            sums[v] = v_mul(parent_factor, v_load_int8(parent, lanes));
        } else if (kind == FLOAT32_PARENT) {
            const float *parent = (const float *)piece->parent + place;
            PREFETCH_ONCE(parent);
            sums[v] = v_flush(v_mul(parent_factor, v_load(parent, lanes)), v_all(LEAST_MAGNITUDE));
        } else {
            sums[v] = v_all(0);
        }
    }
    for (size_t k = 0; k < terms->count; k++) {
        Vector factor = v_all(terms->factors[k]);
        const float *source = terms->sources[k] + column;
        __asm__("" : "+r"(source)); /* or the compiler keeps a counter for each vector */
        UNROLL for (size_t v = 0; v < vectors; v++) sums[v] = v_fma(factor, v_load(source + v * LANES, lanes), sums[v]);
    }
    UNROLL for (size_t v = 0; v < vectors; v++) {
        v_store(piece->tile + at + v * LANES, sums[v], lanes);
        peak = v_peak(peak, sums[v]);
    }
    return peak;
}

INLINE Vector PER_ISA(form_run)(const Piece *piece, ParentKind kind, const Terms *terms, size_t at, size_t length,
                                Vector peak) {
    size_t done = 0;
    for (; done + FORMED_AT_ONCE * LANES <= length; done += FORMED_AT_ONCE * LANES)
        peak = PER_ISA(form_vectors)(piece, kind, terms, at + done, done, FORMED_AT_ONCE, LANES, peak);
    for (; done + LANES <= length; done += LANES)
        peak = PER_ISA(form_vectors)(piece, kind, terms, at + done, done, 1, LANES, peak);
    if (done < length) {
        /* The unused lanes hold 0 * factor, which is not finite only if the used ones are not either. */
        peak = PER_ISA(form_vectors)(piece, kind, terms, at + done, done, 1, length - done, peak);
    }
    return peak;
}

INLINE float PER_ISA(largest_lane)(Vector peak) {
    uint32_t lanes[LANES], largest = 0;
    memcpy(lanes, &peak, sizeof lanes);
    for (size_t i = 0; i < LANES; i++) largest = lanes[i] > largest ? lanes[i] : largest;
    float magnitude;
    memcpy(&magnitude, &largest, sizeof magnitude);
    return magnitude;
}

INLINE void PER_ISA(put)(void *to, Vector v, int is_streamed) {
    if (is_streamed)
        v_stream(to, v);
    else
        v_store(to, v, LANES);
}

/* Rounds the tile stochastically. Each lane's dither starts at a random point and moves by a random
 * stride, so every value is unbiased and errors are uncorrelated, for one addition per vector. */
INLINE void PER_ISA(round_tile)(const float *tile, int8_t *out, size_t width, float scale, uint64_t key, size_t slice,
                                int is_streamed) {
    uint32_t starts[LANES], strides[LANES];
    for (size_t i = 0; i < LANES; i++) {
        uint64_t word = random_word(key, slice * LANES + i);
        starts[i] = (uint32_t)word;
        strides[i] = (uint32_t)(word >> 32);
    }
    Vector dither, stride, to_fixed = v_all((float)(1 << FRACTION_BITS) / scale);
    memcpy(&dither, starts, sizeof dither);
    memcpy(&stride, strides, sizeof stride);
    for (size_t at = 0; at < width; at += ROUNDED_AT_ONCE) {
        Vector fixed[4], dithers[4];
        UNROLL for (size_t k = 0; k < 4; k++) {
            fixed[k] = v_mul(v_load(tile + at + k * LANES, LANES), to_fixed);
            dithers[k] = dither;
            dither = v_advance(dither, stride);
        }
        PER_ISA(put)(out + at, v_round(fixed, dithers), is_streamed);
    }
}

INLINE Vector PER_ISA(vary_tile)(const Encoding *job, size_t slice, float *tile) {
    const float *noise = job->noise + job->noise_starts[slice];
    size_t width = job->width, filled = MIN(width, job->size - MIN(job->size, slice * width));
    Vector peak = v_all(0);
    memset(tile + filled, 0, (width - filled) * sizeof *tile);
    for (size_t at = 0; at < width; at += LANES) {
        Vector values = v_mul(v_load(tile + at, LANES), v_load(noise + at, LANES));
        v_store(tile + at, values, LANES);
        peak = v_peak(peak, values);
    }
    return peak;
}

INLINE int64_t PER_ISA(squares_of)(const int8_t *values, size_t width) {
    int64_t squares = 0;
    for (size_t at = 0; at < width; at += SQUARED_AT_ONCE) {
        int32_t sum = 0;
        for (size_t i = 0, count = MIN(SQUARED_AT_ONCE, width - at); i < count; i++) sum += values[at + i] * values[at + i];
        squares += sum;
    }
    return squares;
}

INLINE void PER_ISA(encode_with)(const Encoding *job, ParentKind kind, const Part *parts, size_t count, float *tile,
                                 Factors *factors, Window *window) {
    const Part padding = {.size = SIZE_MAX}, *end = parts + count;
    size_t offset = 0, width = job->width, piece_bytes = width * (job->is_float32 ? sizeof(float) : 1);
    Terms terms;
    for (size_t slice = 0; slice < job->slices; slice++) {
        void *out = window ? window->bytes + window->filled : (uint8_t *)job->out.pieces + slice * piece_bytes;
        Piece piece = {.tile = tile};
        if (kind != NO_PARENT) {
            piece.parent = (const char *)job->parent.pieces + slice * piece_bytes;
            piece.parent_factor = job->keep * job->parent.scales[slice];
        }

        Vector peaks = v_all(0);
        for (size_t at = 0; at < width;) {
            for (; parts < end && offset == parts->size; offset = 0) parts++;
            size_t length = gather_terms(&terms, parts < end ? parts : &padding, factors, offset, job->share);
            length = MIN(length, width - at);
            peaks = PER_ISA(form_run)(&piece, kind, &terms, at, length, peaks);
            at += length;
            offset += length;
        }

        if (job->noise) peaks = PER_ISA(vary_tile)(job, slice, tile);
        float peak = PER_ISA(largest_lane)(peaks), scale = peak / INT8_MAX;
        if (job->is_float32)
            scale = isfinite(peak) ? 1 : NAN;
        else if (!is_valid_scale(scale))
            scale = NAN;
        else if (peak < LEAST_MAGNITUDE)
            scale = 0;
        job->out.scales[slice] = scale;
        if (!(scale > 0))
            memset(out, 0, piece_bytes); /* the bits of a NaN may depend on the processor */
        else if (job->is_float32)
            for (size_t at = 0; at < width; at += LANES)
                PER_ISA(put)((float *)out + at, v_load(tile + at, LANES), !window);
        else
            PER_ISA(round_tile)(tile, out, width, scale, job->key, job->first_slice + slice, !window);
        if (job->squares) *job->squares += (double)scale * scale * PER_ISA(squares_of)(out, width);
        if (window) add_piece(window, job, piece_bytes);
    }
    v_end_streams();
}

static void PER_ISA(encode)(const Encoding *job, const Part *parts, size_t count, float *tile, Factors *factors,
                            Window *window) {
    if (!job->parent.pieces)
        PER_ISA(encode_with)(job, NO_PARENT, parts, count, tile, factors, window);
    else if (job->is_float32)
        PER_ISA(encode_with)(job, FLOAT32_PARENT, parts, count, tile, factors, window);
    else
        PER_ISA(encode_with)(job, INT8_PARENT, parts, count, tile, factors, window);
}
