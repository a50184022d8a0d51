# computing-attackers-blame-a-machine

- **Found by** a model tester. 0.8.0 has it too.
- **Showed:** on four machines, a quarter of the workers lay `"together"` and ran a plug-in that computed for some tens of ms. After 11 to 13 s their machine was named a slow processor, and its workers moved. No input was left out.
- **Cause:** busy cores count as a machine's own doing, and that gauge includes the time of the run's workers.
- **Fix:** none has been tried. The gauge would have to leave out the workers' time, and a machine with too few cores for them would then show no cause.
- **Test:** `test_nor_do_attackers_who_keep_its_cores_busy` in tests/protocol/test_blame.py, an expected failure.
