# large-environment-hangs-run

- **Found by** a model tester of experiment identity.
- **Showed:** With an environment of over 128 KiB, `run` never took a step.
- **Cause:** A request to a starter was one packet, and the starter died on one that was cut.
- **Fix:** Every request travels in a file in memory.
- **Cost:** A few system calls for each start.
- **Test:** tests/system/test_starter.py, `test_a_fork_gets_an_environment_that_fits_in_no_packet`.
