# model-forks-share-open-file

- **Found by** a model tester of plug-ins' files.
- **Showed:** A sound model failed on several cores as one that does not repeat itself.
- **Cause:** Forks share the position of an open file.
- **Fix:** Each fork of a model's process opens its readable files anew.
- **Test:** `test_each_fork_of_a_model_has_its_own_place_in_an_open_file` in tests/plugins/test_written_files.py.
