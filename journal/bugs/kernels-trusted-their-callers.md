# Kernels trusted their callers, and overflowed on extreme values

- **Found by** a model reviewer's reading, and then by property tests under the sanitizers. None of these is known to have changed a run's result.

| Kernel | What went wrong | Now |
| --- | --- | --- |
| `mark_nearest` | With more NaNs that have a sign than neighbours to mark, it walked back past the start of its row, and marked too many | It marks exactly as many |
| `finish_slice` | A worker followed any offset of a request | Each must lie in the shared memory |
| `examine` | A copy outside the notebook's inputs would write a page anywhere | Refused, by the switchboard already as it is asked |
| `draw` | It would write 64-bit numbers into room for floats | Refused |
| `forward`, `backward` | A tensor was only an address, whatever its type and strides | Anything but enough contiguous floats is refused |
| `pair_distances` | For no slices it read one | It gives zeros |
| `pack_rows` | Rows of no values divided by zero | They pack |
| `fill_page`, `add_up`, `sum_floats` | Stack arrays for 256 stripes, and of up to 1 MB | The heap, or batches |
| `order_bins.h`, `add_parts` | Signed overflow | Unsigned, with the same bits |
| `round_point`, `quantise` | A NaN was converted to an integer, and squared | Defined, with the same results |

- **Cause.** Bounds were Python's business, and nothing ran the C under a sanitizer. ../buffer-ends.md has the fix and its cost.
- **A wrong guess:** that the sanitizers alone would find it all. `mark_nearest` mostly strays into the row before, which only a check of the result shows.
- **Tests.** test_properties.py, test_limits.py, test_lanes.py and test_sanitizers.py in tests/kernels.
