# A plug-in model's first dispute stalled the run

- **Found by** a model tester of the steps.
- **Showed:** One step took 44 s with a small model on busy cores.
- **Cause:** A dispute waited for at least 512 repeats of its gradient, however long they took.
- **Fix:** It waits for 1 s of them, and a later step's for 0.25 s. The rest are made on one idle referee while steps go on. Their number is as it was.
  The host reports on the run's last step only once they are done, so no run finishes without them. An odd one fails the run, which voids its convictions.
  The lab's check before each commit already keeps every honest worker from a conviction, however rare the error is.
- **Cost:** One more model and one more input stay in memory until then. A run that ends soon after its first dispute waits in its last step, and its status says why.
  Repeats that are still owed are not made if their host restarts, or the run is cancelled or diverges. That concerns only workers whom the lab scripted to lie.
- **Test:** `test_steps_go_on_during_a_slow_models_repeats_and_only_the_last_waits_for_their_result` in tests/cli/test_wavering.py, and the last three of tests/host/test_repeats.py.
- **Not chosen:** Fewer repeats would be a weaker check. Repeats before any dispute would cost every run, and not be of the disputed batch.
- **A wrong guess:** that a sliced defense's repeats could trail too. A slice rests on the step's matrix of pieces, whose rows a new seal may write again. Those repeats still hold their step, for the time of 512 slices.
