/* A checksum against faults, in which the same bytes at another place count as others.
 *
 * Each run is hashed by two passes of NH under a fixed key, so a change that knows nothing of the key goes unseen
 * with a probability of about 2^-63. The runs' hashes are mixed with their places and added, in any order.
 */
#pragma once

#define NH_PASSES 2
#define KERNELS "nh_kernels.h"
#include "each_isa.h"

static _Alignas(NH_LINE) uint64_t checksum_key[NH_KEY_BYTES / sizeof(uint64_t)];

/* One to one, and each bit changes about half of the others. */
static inline uint64_t mixed(uint64_t word) {
    for (int round = 0; round < 3; round++) word = (word ^ word >> 32) * 0x9e3779b97f4a7c15;
    return word ^ word >> 32;
}

__attribute__((constructor)) static void make_checksum_key(void) {
    for (size_t at = 0; at < sizeof checksum_key / sizeof *checksum_key; at++) checksum_key[at] = mixed(at + 1);
}

/* `bytes` is a multiple of a line. The first run has this place, and the others the next. */
static uint64_t checksum_of_runs(const uint8_t *data, size_t bytes, uint64_t place) {
    uint64_t sum = 0, hashes[NH_PASSES];
    for (size_t at = 0; at < bytes; at += NH_BYTES, place++) {
        DISPATCH(nh)(data + at, bytes - at < NH_BYTES ? bytes - at : NH_BYTES, (const uint8_t *)checksum_key, hashes);
        sum += mixed(mixed(mixed(place) + hashes[0]) + hashes[1]);
    }
    return sum;
}
