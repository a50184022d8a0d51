# stopped-run-fails-verify-after-a-kill

**Found by:** a model tester of storage and recovery.

**How it showed.** A keeper was killed, and the run stopped soon after its return. `verify` reported 102 missing files.

**Cause.** That of [forgotten-thinning-stalls-run-for-good](forgotten-thinning-stalls-run-for-good.md): the copy was closed with an old floor.
The scrub also ignored the other keepers' answer "thinned".

**Fix.** The same. The scrub now thins past such a file. `true_floor` reads the copies that 0.6.0 has mislabelled: if the aggregate at the label's
floor is absent, and an earlier record allowed a higher floor than the last one, that floor counts.

**Cost.** In a copy that was closed while its records let less go than before, the loss of its oldest aggregates is not reported if the records had let them go.

**Test.** `test_a_copy_whose_label_has_too_low_a_floor_is_read_and_goes_on` and the two after it, in tests/ledger/test_floors.py.
