# sleeping-repeater-stalls-run

- **Found by** a developer: the test of sleeping models timed out in 3 of 15 runs.
- **Showed:** A model that slept for good where its input is repeated stalled its run for good.
- **Cause:** The worker killed the repeater and answered with an error, which only made it absent. With three of eight, no seal was possible.
- **Fix:** That error ends the run, as a sleep in the worker itself does. The first guesses were the new handling of signals, and the referees' repeats.
- **Cost:** None.
- **Test:** The second in tests/cli/test_sleeping_models.py.
