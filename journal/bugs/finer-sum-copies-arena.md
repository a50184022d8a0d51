# finer-sum-copies-arena

- **Found by** a model tester of the steps.
- **Showed:** a step of 512 workers in which two huge inputs cancel had not committed after 90 s. Others took 0.18 s.
- **Cause:** each finer sum asks for its inputs' scales. `np.take` first makes its source contiguous, and that was a view of every slot in the arena's address space.
- **Fix:** `Rows.scales` indexes the view, which reads only the wanted slots. No bit changes.
- **Cost:** none.
- **Test:** `test_a_finer_sum_copies_only_its_own_scales_from_the_arena` in tests/host/test_checked.py.
- **A wrong guess:** the first test of [finer-step-blames-machine](finer-step-blames-machine.md) met this, and looked like a deadlock.
