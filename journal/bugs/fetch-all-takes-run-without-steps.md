# fetch-all-takes-run-without-steps

**Found by:** a model tester of what researchers use.

**How it showed.** As fetch-all-skips-gutted-copy, found apart from it.

**Cause.** The same.

**Fix.** The same.

**Cost.** None.

**Test.** `test_a_folder_with_a_part_of_the_run_or_with_another_is_not_taken_for_it`, in tests/service/test_fetch_all.py.
