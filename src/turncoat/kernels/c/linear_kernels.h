/* The loops of linear.c, compiled once per instruction set. Tile sizes change no sum's order. */

#include "vector.h"

#ifndef MAX_TILE_LINES
#define MAX_TILE_LINES 3
#define PREFETCHED_LINES 6
#define BACKWARD_ROWS 4
#define BACKWARD_STRETCH 1024 /* columns of dx that stay in the first-level cache */
#define BACKWARD_BLOCK 48     /* lines of the weights that stay in the second, for all rows */

static inline size_t group_size(size_t columns) { return (columns + LANES - 1) / LANES * LANES * GROUP; }
#endif

#undef TILE_ROWS
#define TILE_ROWS (ISA == ISA_AVX512 ? GROUP : GROUP / 2)

/* A vector's lanes meet only at the end, so the forward pass takes one register of each at a time. */
#undef REGISTERS
#define REGISTERS (ISA == ISA_AVX2 ? 2 : 1) /* in a vector */
#define PASSES (GROUP / TILE_ROWS * REGISTERS) /* over each line of the weights, for a group of rows */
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

typedef union {
    Vector vector;
    Register registers[REGISTERS];
} PER_ISA(Split);

INLINE void PER_ISA(forward_column)(Register sums[MAX_TILE_LINES][TILE_ROWS], const float *lines[MAX_TILE_LINES],
                                    const Register *x, size_t column, ptrdiff_t lanes) {
    Register weights[MAX_TILE_LINES];
    UNROLL for (size_t line = 0; line < MAX_TILE_LINES; line++) weights[line] = PER_ISA(r_load)(lines[line] + column, lanes);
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
    Register(*passes)[(inputs + LANES - 1) / LANES ?: 1][TILE_ROWS] = (void *)groups;
    for (size_t row = 0; row < rows; row++)
        for (size_t column = 0; column < inputs; column += LANES) {
            PER_ISA(Split) values = {v_load(x + row * inputs + column, MIN(LANES, inputs - column))};
            UNROLL for (size_t k = 0; k < REGISTERS; k++)
                passes[row / TILE_ROWS * REGISTERS + k][column / LANES][row % TILE_ROWS] = values.registers[k];
        }

    for (size_t first_line = 0; first_line < outputs; first_line += MAX_TILE_LINES)
        for (size_t first_row = 0; first_row < rows; first_row += TILE_ROWS) {
            PER_ISA(Split) whole[MAX_TILE_LINES][TILE_ROWS];
            for (size_t k = 0; k < REGISTERS; k++) {
                size_t pass = first_row / TILE_ROWS * REGISTERS + k, lane = k * LANES / REGISTERS, column = 0;
                const float *ahead = weight + (first_line + PREFETCHED_LINES) * inputs + pass % PASSES * inputs * MAX_TILE_LINES / PASSES;
                const float *lines[MAX_TILE_LINES];
                for (size_t line = 0; line < MAX_TILE_LINES; line++)
                    lines[line] = weight + MIN(first_line + line, outputs - 1) * inputs + lane;
                Register sums[MAX_TILE_LINES][TILE_ROWS], *at = passes[pass][0];
                UNROLL for (size_t line = 0; line < MAX_TILE_LINES; line++)
                    UNROLL for (size_t row = 0; row < TILE_ROWS; row++) sums[line][row] = (Register){0};
                _Pragma("GCC unroll 2") for (; column + LANES <= inputs; column += LANES, at += TILE_ROWS) {
                    UNROLL for (size_t i = 0; i < MAX_TILE_LINES; i += PASSES) __builtin_prefetch(ahead + i * LANES, 0, 2);
                    ahead += MAX_TILE_LINES * LANES / PASSES;
                    PER_ISA(forward_column)(sums, lines, at, column, LANES);
                }
                if (column < inputs) PER_ISA(forward_column)(sums, lines, at, column, inputs - column - lane);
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

#define REGISTER_LANES (LANES / REGISTERS)
#define BACKWARD_LINES (ISA == ISA_AVX512 ? 6 : 3) /* whose factors for all BACKWARD_ROWS fit the registers */

INLINE void PER_ISA(backward_column)(Register dx[BACKWARD_ROWS], const float *lines[], Register factors[][BACKWARD_ROWS],
                                     size_t count, size_t column, ptrdiff_t lanes) {
    Register weights[BACKWARD_LINES];
    UNROLL for (size_t line = 0; line < count; line++) {
        weights[line] = PER_ISA(r_load)(lines[line] + column, lanes);
#if ISA != ISA_PLAIN
        __asm__("" : "+v"(weights[line])); /* or the compiler loads it again for each row */
#endif
    }
    UNROLL for (size_t row = 0; row < BACKWARD_ROWS; row++) {
        Register sum = dx[row];
        UNROLL for (size_t line = 0; line < count; line++) sum = PER_ISA(r_fma)(factors[line][row], weights[line], sum);
        dx[row] = sum;
    }
}

/* Adds the first `count` of the `live` lines to a stretch of dx. It reads each from end to end, as the processor foresees. */
INLINE void PER_ISA(backward_lines)(Register dx[][BACKWARD_ROWS], const float *dy[BACKWARD_ROWS], const float *weight,
                                    size_t inputs, const size_t *live, size_t count, size_t column, size_t end) {
    const float *lines[BACKWARD_LINES];
    Register factors[BACKWARD_LINES][BACKWARD_ROWS];
    UNROLL for (size_t line = 0; line < count; line++) {
        lines[line] = weight + live[line] * inputs;
        UNROLL for (size_t row = 0; row < BACKWARD_ROWS; row++)
            factors[line][row] = (PER_ISA(Split)){v_all(dy[row][live[line]])}.registers[0];
    }
    for (dx += column / REGISTER_LANES; column + LANES <= end; column += LANES)
        UNROLL for (size_t lane = 0; lane < LANES; lane += REGISTER_LANES)
            PER_ISA(backward_column)(*dx++, lines, factors, count, column + lane, LANES);
    for (; column < end; column += REGISTER_LANES) PER_ISA(backward_column)(*dx++, lines, factors, count, column, end - column);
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

    Register(*tiles)[(inputs + LANES - 1) / LANES * REGISTERS ?: 1][BACKWARD_ROWS] = (void *)groups;
    for (size_t column = 0; column < inputs; column += BACKWARD_STRETCH)
        for (size_t first = 0; first < live_count; first += BACKWARD_BLOCK)
            for (size_t first_row = 0; first_row < rows; first_row += BACKWARD_ROWS) {
                size_t line = first, last = MIN(first + BACKWARD_BLOCK, live_count), end = MIN(column + BACKWARD_STRETCH, inputs);
                const float *of_rows[BACKWARD_ROWS];
                for (size_t row = 0; row < BACKWARD_ROWS; row++) of_rows[row] = dy + MIN(first_row + row, rows - 1) * outputs;
                Register(*tile)[BACKWARD_ROWS] = tiles[first_row / BACKWARD_ROWS];
                for (; line + BACKWARD_LINES <= last; line += BACKWARD_LINES)
                    PER_ISA(backward_lines)(tile, of_rows, weight, inputs, live + line, BACKWARD_LINES, column, end);
                for (; line < last; line++) PER_ISA(backward_lines)(tile, of_rows, weight, inputs, live + line, 1, column, end);
            }

    for (size_t row = 0; row < rows; row++) {
        Register(*tile)[BACKWARD_ROWS] = tiles[row / BACKWARD_ROWS];
        size_t column = 0;
        for (; column + REGISTER_LANES <= inputs; column += REGISTER_LANES)
            memcpy(dx + row * inputs + column, *tile++ + row % BACKWARD_ROWS, sizeof(Register));
        if (column < inputs) memcpy(dx + row * inputs + column, *tile + row % BACKWARD_ROWS, (inputs - column) * sizeof *dx);
    }
    for (size_t i = 0; relu_output && i < rows * inputs; i++) dx[i] = relu_output[i] == 0 ? 0 : dx[i];
}
