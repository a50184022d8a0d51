# root-device-crash-ends-simulation

- **Found by** a model tester of the steps.
- **Showed:** The second crash of the root set's device process ended a simulation.
- **Cause:** Until its probe, a task gave up at any end of a device process. The root set's task and the scorer's are never probed. One crash during a probe also turned a machine away.
- **Fix:** Every request gets five crashes. Only a probe gives up sooner, and only for want of memory.
- **Cost:** A model that always crashes its device is refused after five tries, not one.
- **Test:** tests/device/test_served.py, `test_a_task_that_was_not_probed_outlasts_crashes_and_refused_memory`. No GPU was tried.
