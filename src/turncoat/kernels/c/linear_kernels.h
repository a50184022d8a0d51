/* The loops of linear.c, compiled once per instruction set. Tile sizes change no sum's order. */

#include "vector.h"

#ifndef MAX_TILE_LINES
#define MAX_TILE_LINES 3
#define PREFETCHED_LINES 6

static inline size_t group_size(size_t columns) { return (columns + LANES - 1) / LANES * LANES * GROUP; }

/* Where the vector that starts at `column` of `row` lies among the groups. */
static inline size_t grouped(size_t row, size_t column, size_t columns) {
    return row / GROUP * group_size(columns) + column * GROUP + row % GROUP * LANES;
}
#endif

#undef TILE_LINES
#undef TILE_ROWS
#undef BACKWARD_LINES
#define BACKWARD_LINES (ISA == ISA_AVX512 ? 32 : 8) /* lines of the weights that are added to dx in one pass */
#define TILE_LINES (ISA == ISA_AVX512 ? MAX_TILE_LINES : 1)
#define TILE_ROWS (ISA == ISA_AVX512 ? GROUP : GROUP / 2)

INLINE void PER_ISA(forward_column)(Vector sums[TILE_LINES][TILE_ROWS], const float *lines[TILE_LINES],
                                    const float *x, size_t column, size_t lanes, size_t ahead) {
    Vector weights[TILE_LINES];
    UNROLL for (size_t line = 0; line < TILE_LINES; line++) {
        __builtin_prefetch(lines[line] + column + ahead, 0, 2);
        weights[line] = v_load(lines[line] + column, lanes);
    }
    UNROLL for (size_t row = 0; row < TILE_ROWS; row++) {
        Vector values = v_load(x + column * GROUP + row * LANES, LANES);
#if ISA == ISA_AVX512
        __asm__("" : "+v"(values)); /* or the compiler loads it again for each line */
#endif
        UNROLL for (size_t line = 0; line < TILE_LINES; line++)
            sums[line][row] = v_fma(weights[line], values, sums[line][row]);
    }
}

static void PER_ISA(forward)(const float *x, const float *weight, const float *bias, float *y, size_t rows,
                             size_t inputs, size_t outputs, int relu, float *groups) {
    for (size_t row = 0; row < rows; row++)
        for (size_t column = 0; column < inputs; column += LANES)
            v_store(groups + grouped(row, column, inputs), v_load(x + row * inputs + column, MIN(LANES, inputs - column)), LANES);

    for (size_t first_line = 0; first_line < outputs; first_line += TILE_LINES) {
        const float *lines[TILE_LINES];
        for (size_t line = 0; line < TILE_LINES; line++) lines[line] = weight + MIN(first_line + line, outputs - 1) * inputs;

        for (size_t first_row = 0; first_row < rows; first_row += TILE_ROWS) {
            const float *tile_x = groups + grouped(first_row, 0, inputs);
            Vector sums[TILE_LINES][TILE_ROWS];
            UNROLL for (size_t line = 0; line < TILE_LINES; line++)
                UNROLL for (size_t row = 0; row < TILE_ROWS; row++) sums[line][row] = v_all(0);
            size_t column = 0, ahead = PREFETCHED_LINES * inputs;
            for (; column + LANES <= inputs; column += LANES) PER_ISA(forward_column)(sums, lines, tile_x, column, LANES, ahead);
            if (column < inputs) PER_ISA(forward_column)(sums, lines, tile_x, column, inputs - column, ahead);

            float totals[TILE_ROWS][TILE_LINES];
            UNROLL for (size_t line = 0; line < TILE_LINES; line++)
                UNROLL for (size_t row = 0; row < TILE_ROWS; row++) totals[row][line] = v_sum(sums[line][row]);
            for (size_t row = 0; row < MIN(TILE_ROWS, rows - first_row); row++)
                for (size_t line = 0; line < MIN(TILE_LINES, outputs - first_line); line++)
                    y[(first_row + row) * outputs + first_line + line] = totals[row][line];
        }
    }

    for (size_t row = 0; bias && row < rows; row++)
        for (size_t line = 0; line < outputs; line++) y[row * outputs + line] += bias[line];
    for (size_t i = 0; relu && i < rows * outputs; i++) y[i] = y[i] < 0 ? 0 : y[i];
}

/* Adds `count` lines to `vectors` vectors of dx. Meanwhile it fetches as much of the next lines. */
INLINE void PER_ISA(backward_columns)(float *dx, const float *lines[], const float *next_lines[], float factors[][TILE_ROWS],
                                      size_t count, size_t column, size_t vectors, size_t lanes) {
    Vector sums[TILE_LINES][TILE_ROWS], weights[TILE_LINES];
    dx += column * GROUP;
    UNROLL for (size_t v = 0; v < vectors; v++)
        UNROLL for (size_t row = 0; row < TILE_ROWS; row++) sums[v][row] = v_load(dx + (v * GROUP + row) * LANES, LANES);
    for (size_t line = 0; line < count; line++) {
        UNROLL for (size_t v = 0; v < vectors; v++) {
            __builtin_prefetch(next_lines[line] + column + v * LANES, 0, 2);
            weights[v] = v_load(lines[line] + column + v * LANES, lanes);
        }
        UNROLL for (size_t row = 0; row < TILE_ROWS; row++)
            UNROLL for (size_t v = 0; v < vectors; v++) sums[v][row] = v_fma(v_all(factors[line][row]), weights[v], sums[v][row]);
    }
    UNROLL for (size_t v = 0; v < vectors; v++)
        UNROLL for (size_t row = 0; row < TILE_ROWS; row++) v_store(dx + (v * GROUP + row) * LANES, sums[v][row], LANES);
}

static void PER_ISA(backward)(const float *dy, const float *weight, const float *relu_output, float *dx, size_t rows,
                              size_t inputs, size_t outputs, float *groups, size_t *live) {
    size_t live_count = 0; /* the weights of a unit that no row activated are not even read */
    memset(live, 0, outputs * sizeof *live);
    for (size_t row = 0; row < rows; row++)
        for (size_t line = 0; line < outputs; line++) live[line] |= dy[row * outputs + line] != 0;
    for (size_t line = 0; line < outputs; line++) {
        size_t is_live = live[line];
        live[live_count] = line;
        live_count += is_live;
    }

    for (size_t first = 0; first < live_count; first += BACKWARD_LINES) {
        size_t count = MIN(BACKWARD_LINES, live_count - first);
        const float *lines[BACKWARD_LINES], *next_lines[BACKWARD_LINES];
        for (size_t line = 0; line < count; line++) {
            lines[line] = weight + live[first + line] * inputs;
            next_lines[line] = weight + live[MIN(first + BACKWARD_LINES + line, live_count - 1)] * inputs;
        }
        for (size_t first_row = 0; first_row < rows; first_row += TILE_ROWS) {
            float factors[BACKWARD_LINES][TILE_ROWS] = {{0}}, *tile_dx = groups + grouped(first_row, 0, inputs);
            for (size_t line = 0; line < count; line++)
                for (size_t row = 0; row < MIN(TILE_ROWS, rows - first_row); row++)
                    factors[line][row] = dy[(first_row + row) * outputs + live[first + line]];
            size_t column = 0;
            for (; column + TILE_LINES * LANES <= inputs; column += TILE_LINES * LANES)
                PER_ISA(backward_columns)(tile_dx, lines, next_lines, factors, count, column, TILE_LINES, LANES);
            for (; column < inputs; column += LANES)
                PER_ISA(backward_columns)(tile_dx, lines, next_lines, factors, count, column, 1, MIN(LANES, inputs - column));
        }
    }

    for (size_t row = 0; row < rows; row++)
        for (size_t column = 0; column < inputs; column += LANES)
            v_store(dx + row * inputs + column, v_load(groups + grouped(row, column, inputs), LANES), MIN(LANES, inputs - column));
    for (size_t i = 0; relu_output && i < rows * inputs; i++) dx[i] = relu_output[i] == 0 ? 0 : dx[i];
}
