# test-inherits-kernel-threads

- **Found by** a developer, in a run of the unit tests at a load near 200.
- **Showed:** Three tests of tests/host/test_checked.py that plant a fault in `pair_distances` timed out.
- **Cause:** The tests were wrong, and the load played no part. A test of plug-ins left its process with four kernel threads, as `turncoat.aggregate` and a replay may. The planted fault asks a thread-local value which host it is on, so on a helper thread it raised an error. The other hosts waited for that one, and the test waited for them before it looked at the error. The two tests in that order fail on an idle computer.
- **Fix:** Every test begins with one kernel thread. `outcomes` raises the first error of any host.
- **Cost:** None.
- **Test:** `test_slices_that_seed_a_global_generator_do_not_share_it` of tests/plugins/test_first_lines.py and then tests/host/test_checked.py, in one process.
- **Wrong guess:** That a kernel spins or the exchange hangs under load.
