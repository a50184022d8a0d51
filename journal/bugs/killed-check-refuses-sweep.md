# A kill of the process that checks a spec refused the sweep or the run

- **Found by** a developer, from a lead by reading.
- **Showed:** `sweep` and `run` exited with 2 and "a computing process ended with signal 9". Nothing was lost.
- **Cause:** Only a simulation's own process was started again.
- **Fix:** One rule, `despite_kills`, begins such work again, up to three times in all. A process that a hung disk holds is not replaced, since it may not have gone.
- **Left:** With plug-ins the command still ends. A first form went on, but a killed plug-in may have written half of a cache, which the next try would train on unnoticed.
- **Cost:** A check that runs out of memory does so three times.
- **Test:** tests/cli/test_surroundings.py, `test_a_check_that_is_killed_starts_again` and the two after it.
