# listing-omits-run-folders

- **Found by** a model tester of plug-ins' files.
- **Showed:** A model saw one of two folders, and started from the wrong weights.
- **Cause:** A folder that the survey left out had no entry in the copy.
- **Fix:** [It has one, and runs' folders are surveyed](../one-snapshot.md).
- **Cost:** A plug-in that lists anything gets a stand-in for each result beside it, up to 10,000.
- **Test:** `test_a_simulation_and_its_replay_on_another_disk_get_a_scripts_answers` in tests/plugins/test_same_files.py.
