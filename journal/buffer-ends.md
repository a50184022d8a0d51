# Kernels check the end of every buffer

C used to trust sizes that Python had reckoned, and one wrong reckoning gave wrong models (bugs/packing-overruns-its-room.md).

- **The rule.** Each pointer `NAME` from Python has a `NAME_end` beside it, as an argument or a field. `kernels/buffers.py` takes the end from the array itself.
  A kernel opens with `REQUIRE(HOLDS(NAME, rows, width))` (`c/bounds.h`) and returns a `Status`, which `call` turns into an error.
  An array with strides also has a start, and `REACHES` checks its four corners.
- **Why not a struct for each span.** Every loop would have had to change, and with it perhaps the compiler's code. With a second name the loops are as they were.
- **Indexes from arrays** are scanned once before the work. Only `draw` checks each row as it takes it, since its order is far longer than a batch.
- **Limits.** No array on a stack grows with the workers or the stripes. C has the one limit on rows, which its 16-bit places set, and a test runs it at
  `MAX_WORKERS`. An answer's layout exists only in C, which now also packs it. `LARGEST_GROUP` and the 64 of a line are still in both languages, because
  `spec` may not import `kernels`. A test holds them equal.
- **The lanes** already had lengths from Python's buffers. They gained two refusals.

## Tests

tests/kernels/cases.py uses every kernel with arrays that have no room to spare, and a test fails if a kernel is missing there. Each case runs with
extreme values on each instruction set, and then once for each of its buffers with that one's end moved back by one item, which must be refused.

tests/kernels/test_sanitizers.py builds all modules with GCC's address and undefined-behaviour sanitizers, and runs the tests of the kernels, the mesh and the
switchboard. It builds without optimisation, in about 25 s on two cores. The sanitizers do not see inside assembly, or a write that stays within a larger array.
Threads are not checked for races.

With the C of 0.6.0, that build stops in tests/kernels/test_packing.py with `heap-buffer-overflow`, a write of 64 bytes in `pack_run`.
bugs/kernels-trusted-their-callers.md has what else it found.

## Bits

Seventeen cases with 60 seeds on three instruction sets gave the bits of 0.6.0. The one exception is which NaN `add_runs` returns for the sum of two
different NaNs, which C leaves to the compiler.

## Cost

A call costs about 3 µs more: 11 for 8 with the smallest `finish_sum`. On 512 rows, the sums, distances and median were
no slower within the noise of a busy machine, which was about a third. A whole step was not timed. The sanitizers' test takes 165 s on two busy cores.
