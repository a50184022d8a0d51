# branch-of-sliced-krum-fails

- **Found by** a model tester of the fixes to steps and probes.
- **Showed:** a branch of a sliced Krum of 0.6.0 failed at step 1, and blamed a machine.
- **Cause:** it inherited the flaw `slices_at_hand`, as a job that had waited would.
- **Fix:** no new bundle gets that flaw. Such a branch can differ from the longer run in its last bits.
- **Test:** tests/lab/test_flaws_of_new_runs.py.
