# out-named-machines-tidies-other-folder

- **Found by** a model tester of plug-ins' files.
- **Showed:** A sweep into `machines/four` deleted files in the project's `scratch/`.
- **Cause:** A host's bundle was known by the look of its path, and Turncoat's files by a date of 0.
- **Fix:** A host names its run's folder. Each copy has a record of what was put there, and tidying deletes only that.
- **Test:** `test_tidying_deletes_only_what_was_recorded` in tests/plugins/test_own_files_are_safe.py.
- **Cost:** What a killed process of 0.6.0 left in `scratch/` stays.
