/* The choice of instruction set at run time, shared by every native module.
 *
 * A kernel exists once per instruction set, as NAME_plain, NAME_avx2 and NAME_avx512 (each_isa.h
 * makes all three from one source), and DISPATCH(NAME) picks the best that may run.
 */
#pragma once

#include <math.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>

#define ISA_PLAIN 0
#define ISA_AVX2 1
#define ISA_AVX512 2

int isa_limit = ISA_AVX512; /* tests lower it */

#if defined(__x86_64__)
#include <immintrin.h>

static int best_isa(void) {
    if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("fma") || !__builtin_cpu_supports("bmi2")) return ISA_PLAIN;
    int wide = __builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512bw") &&
               __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512vl");
    return wide ? ISA_AVX512 : ISA_AVX2;
}

#define DISPATCH(name) \
    (current_isa() == ISA_AVX512 ? name##_avx512 : current_isa() == ISA_AVX2 ? name##_avx2 : name##_plain)
#else
static int best_isa(void) { return ISA_PLAIN; }

#define DISPATCH(name) name##_plain
#endif

static inline int current_isa(void) {
    int best = best_isa();
    return best < isa_limit ? best : isa_limit;
}

#define INLINE static inline __attribute__((always_inline))
