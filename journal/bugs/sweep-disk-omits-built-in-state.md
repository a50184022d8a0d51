# sweep-disk-omits-built-in-state

- **Found by** a model tester.
- **Showed:** A sweep's cell under `fldetector` took 1.2 GB of disk, where 0.03 was foreseen.
- **Likely cause:** `_step_bytes` in bundle/disk.py learns of a defense's state only from a step that has run, though FLDetector's follows from the spec. FoolsGold's is not counted either.
- **Fix:** None has been tried.
- **Test:** `test_a_built_in_defense_takes_about_the_disk_that_was_foreseen` in tests/lab/test_known_estimates.py, an expected failure.
