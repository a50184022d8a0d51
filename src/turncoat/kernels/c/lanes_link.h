/* Lets a step's own frames have the machine's link before the background, which no round waits for.
 *
 * The link is busy while the kernel holds much of the step's bytes unacknowledged. The background then writes
 * only on credit, which it earns in proportion to those bytes, so it is never starved. All of a process share this.
 */
#pragma once

#include <stdatomic.h>
#include <stdint.h>
#include <time.h>

#define BUSY_BYTES (1 << 17) /* more than a probe of the link */
#define STEP_BYTES_A_CREDIT 16

static _Atomic int64_t step_bytes_under_way, background_credit, background_held_at_us;

static int64_t now_us(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

static void on_step_wrote(int64_t bytes) {
    if (background_credit <= 0) background_credit += bytes / STEP_BYTES_A_CREDIT;
}

static void on_background_wrote(int64_t bytes) {
    background_credit = step_bytes_under_way > BUSY_BYTES ? background_credit - bytes : -bytes;
}

static int is_background_held(void) {
    int is_held = step_bytes_under_way > BUSY_BYTES && background_credit <= 0;
    if (is_held) background_held_at_us = now_us();
    return is_held;
}
