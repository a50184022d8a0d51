# step-cannot-save-safetensors

- **Found by** a model tester of the snapshot.
- **Showed:** `save_file` by an absolute path failed in step 1, and left an empty file.
- **Cause:** It opens a temporary file for reading too, which Landlock denies after making the file.
- **Fix:** The thread that sees file calls opens such a file for writing only. It does so only with `O_EXCL`, so no old contents are involved.
- **Test:** tests/plugins/test_links_and_walks.py.
