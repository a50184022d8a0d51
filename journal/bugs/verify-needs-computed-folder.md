# verify-needs-computed-folder

- **Found by** the shadow folder's author, as a known issue.
- **Showed:** `verify` failed where a folder was lacking into which a step saves with `torch.save` or pandas.
- **Cause:** Both ask for the folder first, and a replay cannot tell that from asking for a file that was absent.
- **Fix:** In a replay, those two make the folder in the shadow first (spec/frozen/savers.py).
- **Test:** `test_a_run_verifies_without_an_output_folder_whose_path_is_computed`.
- **Left:** Any other library that asks first. A general fix needs the steps to record the folders that they found.
