# finer-step-blames-machine

- **Found by** a model tester of tasks and their numbers.
- **Showed:** a sound `run` failed with "a host got two results for slice 0" in the first step that was summed again more finely.
- **Cause:** the largest weight is measured twice, and the second time may wait until the step is built. A finer sum had meanwhile put one digit of the weights into the same `Adding`.
- **Fix:** the measurement has an `Adding` of its own. No other check that waits reads anything that a sum changes. No bit changes.
- **Cost:** one small struct for each sum.
- **Test:** `test_checks_that_wait_until_after_a_finer_sum_find_no_fault` in tests/host/test_checked.py. The earlier test had even weights, and let no check wait.
