# verify-needs-log-folder

- **Found by** a model tester of plug-ins' files.
- **Showed:** A sound run failed `verify` once its log's folder was gone.
- **Cause:** A replay made new files on the real disk.
- **Fix:** The shadow folder makes the folders above a write. `torch.save` and pandas ask first, so a run also keeps the folders that its settings or sources name by absolute paths.
- **Test:** `test_a_run_verifies_where_the_folder_of_its_output_is_lacking` in tests/plugins/test_own_files_are_safe.py.
- **Left:** A folder whose path is computed, which only a step asks for, is still asked of the disk.
