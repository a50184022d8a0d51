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

/* A vector's lanes meet only at the end, so the forward pass takes one register of each at a time. */
#undef REGISTERS
#define REGISTERS (ISA == ISA_AVX2 ? 2 : 1) /* in a vector */
#define Register PER_ISA(Register)
#if ISA == ISA_AVX2
typedef __m256 Register;
INLINE Register PER_ISA(r_fma)(Register a, Register b, Register c) { return _mm256_fmadd_ps(a, b, c); }
INLINE Register PER_ISA(r_load)(const float *from, ptrdiff_t count) {
    return count == LANES ? _mm256_loadu_ps(from) : _mm256_maskload_ps(from, lanes_below(count));
}
#else
typedef Vector Register;
INLINE Register PER_ISA(r_fma)(Register a, Register b, Register c) { return v_fma(a, b, c); }
INLINE Register PER_ISA(r_load)(const float *from, ptrdiff_t count) { return v_load(from, count); }
#endif

INLINE void PER_ISA(forward_column)(Register sums[MAX_TILE_LINES][TILE_ROWS], const float *lines[MAX_TILE_LINES],
                                    const Register *x, size_t column, ptrdiff_t lanes, size_t ahead) {
    Register weights[MAX_TILE_LINES];
    UNROLL for (size_t line = 0; line < MAX_TILE_LINES; line++) {
        if (REGISTERS == 1 || line == 0) __builtin_prefetch(lines[line] + column + ahead, 0, 2);
        weights[line] = PER_ISA(r_load)(lines[line] + column, lanes);
    }
    UNROLL for (size_t row = 0; row < TILE_ROWS; row++) {
        Register values = x[row];
#if ISA != ISA_PLAIN
        __asm__("" : "+v"(values)); /* or the compiler loads it again for each line */
#endif
        UNROLL for (size_t line = 0; line < MAX_TILE_LINES; line++)
            sums[line][row] = PER_ISA(r_fma)(weights[line], values, sums[line][row]);
    }
}

static void PER_ISA(forward)(const float *x, const float *weight, const float *bias, float *y, size_t rows,
                             size_t inputs, size_t outputs, int relu, float *groups) {
    typedef union {
        Vector vector;
        Register registers[REGISTERS];
    } Split;
    Register(*passes)[(inputs + LANES - 1) / LANES ?: 1][TILE_ROWS] = (void *)groups;
    for (size_t row = 0; row < rows; row++)
        for (size_t column = 0; column < inputs; column += LANES) {
            Split values = {v_load(x + row * inputs + column, MIN(LANES, inputs - column))};
            UNROLL for (size_t k = 0; k < REGISTERS; k++)
                passes[row / TILE_ROWS * REGISTERS + k][column / LANES][row % TILE_ROWS] = values.registers[k];
        }

    for (size_t first_line = 0; first_line < outputs; first_line += MAX_TILE_LINES)
        for (size_t first_row = 0; first_row < rows; first_row += TILE_ROWS) {
            Split whole[MAX_TILE_LINES][TILE_ROWS];
            for (size_t k = 0; k < REGISTERS; k++) {
                size_t pass = first_row / TILE_ROWS * REGISTERS + k, lane = k * LANES / REGISTERS, column = 0;
                size_t ahead = inputs * (REGISTERS == 1 ? PREFETCHED_LINES : MAX_TILE_LINES + MIN(pass, MAX_TILE_LINES - 1));
                const float *lines[MAX_TILE_LINES];
                for (size_t line = 0; line < MAX_TILE_LINES; line++)
                    lines[line] = weight + MIN(first_line + line, outputs - 1) * inputs + lane;
                Register sums[MAX_TILE_LINES][TILE_ROWS], *at = passes[pass][0];
                UNROLL for (size_t line = 0; line < MAX_TILE_LINES; line++)
                    UNROLL for (size_t row = 0; row < TILE_ROWS; row++) sums[line][row] = (Register){0};
                for (; column + LANES <= inputs; column += LANES, at += TILE_ROWS)
                    PER_ISA(forward_column)(sums, lines, at, column, LANES, ahead);
                if (column < inputs) PER_ISA(forward_column)(sums, lines, at, column, inputs - column - lane, ahead);
                UNROLL for (size_t line = 0; line < MAX_TILE_LINES; line++)
                    UNROLL for (size_t row = 0; row < TILE_ROWS; row++) whole[line][row].registers[k] = sums[line][row];
            }

            float totals[TILE_ROWS][MAX_TILE_LINES];
            UNROLL for (size_t line = 0; line < MAX_TILE_LINES; line++)
                UNROLL for (size_t row = 0; row < TILE_ROWS; row++) totals[row][line] = v_sum(whole[line][row].vector);
            for (size_t row = 0; row < MIN(TILE_ROWS, rows - first_row); row++)
                for (size_t line = 0; line < MIN(MAX_TILE_LINES, outputs - first_line); line++)
                    y[(first_row + row) * outputs + first_line + line] = totals[row][line];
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
