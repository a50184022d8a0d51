# fetch-all-skips-gutted-copy

**Found by:** a model tester of the operator's tools.

**How it showed.** A folder without `machines/` passed for complete.

**Cause.** Only its result files were read.

**Fix.** It must pass `verify`'s check of the stored files.

**Cost.** A repeated `fetch --all` hashes the folders that it keeps.

**Test.** `test_a_folder_with_a_part_of_the_run_or_with_another_is_not_taken_for_it`, in tests/service/test_fetch_all.py.
