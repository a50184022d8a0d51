# run-resume-repeats-writes

- **Found by** a model tester of the leads from reading.
- **Showed:** An extended `run` had its optimizer append the lines of steps 1 to 5 to its log again. No stored result changed.
- **Cause:** A host rebuilds its state from the stored aggregates (`host/catching_up/restoring.py`) with the optimizer's process that also makes the steps, and so has no shadow folder.
- **Fix:** Those calls go to a second process of the optimizer, which has one, as in [a resumed simulation](writes-are-repeated.md).
- **Cost:** A host that catches up loads the optimizer once more.
- **Test:** `test_an_extended_run_does_not_have_its_optimizer_log_the_earlier_steps_again` in tests/plugins/test_replayed_calls.py.
