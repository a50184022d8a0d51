# distance-wrong-twice-alike

- **Found by** the work on [wrong-partial-sum-commits](wrong-partial-sum-commits.md), which left it open. No real machine has shown it.
- **Showed:** with a planted fault that spoils the same place in every call, a wrong distance between two inputs, or a wrong float32 distance, passed the hosts' checks.
- **Cause:** the check ran the same code on the same values in the same places. DnC's and FoolsGold's samples and decisions were not even made twice.
- **Fix:** the second measurement has the inputs rotated by one. Each pair then takes another lane and address, and must still give the same bits. NumPy repeats one distance of each
  measurement, within a tolerance, which finds a kernel that is wrong throughout. A decision that one host makes for all is made twice.
- **Cost,** in ms on one core of a busy machine:

  | Inputs | Pairs, before and after | From a point |
  | --- | --- | --- |
  | 16 of 400,000, 8 bits | 5.4, 8.5 | unchanged |
  | 16 of 400,000, float32 | 25, 35 | 6.0, 7.6 |
  | 64 of 1.9M, 8 bits | 133, 165 | unchanged |
  | 64 of 500,000, float32 | 179, 241 | 37, 38 |
  | 512 of 200,000, 8 bits | 627, 674 | unchanged |

  The `sums` exchange, `simulate` and replays are unchanged.
- **Test:** the faults that are "each time alike" in tests/host/test_checked.py, and sound inputs from 10⁻⁴² to 10³⁷.
- **Tried:** NumPy in every stripe more than doubled the time for 16 inputs. The order is not quite free: a twin that the kernel misses makes its pairs count as far, and those get more digits.
  So a difference there is settled without that refinement.
- **Not tried:** a second instruction set, since a machine with AVX2 has only the plain code besides. Row sums against a weighted mean, since one huge input drowns every other error.
- **Left:** a processor that gets certain operands wrong in every lane. Only a second machine could tell, and it would need all the pieces. `verify` on another machine finds it.
