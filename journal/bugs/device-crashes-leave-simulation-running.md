# device-crashes-leave-simulation-running

- **Found by** a model tester of the steps.
- **Showed:** A simulation whose device process kept crashing exited 2, with no summary and the state `running`.
- **Cause:** A device that gives up raises a `SpecError`, which only the probe expected.
- **Fix:** A simulation's steps, the scorer and a host's aggregation take it as the run's failure, like a plug-in's error.
- **Cost:** None.
- **Test:** tests/device/test_runs.py, `test_a_simulation_whose_device_keeps_crashing_fails_with_that_reason`.
