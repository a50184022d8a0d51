# hang-limit-counts-queueing

- **Found by** a model tester.
- **Showed:** 64 workers on two cores failed as hung under a limit of 8 s, with calls of 0.5 s.
- **Cause:** Limits ran on the wall's clock.
- **Fix:** A call is charged for processor time, and for the looks that find it asleep (system/hangs.py). Sleep alone has 30 s. A host watches its workers' models too, since a new referee may not repeat the sleep.
- **Test:** tests/system/test_hangs.py, tests/host/test_repeats.py, tests/cli/test_sleeping_models.py.
