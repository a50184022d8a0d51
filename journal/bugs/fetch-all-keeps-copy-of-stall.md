# fetch-all-keeps-copy-of-stall

**Found by:** a model tester of the clients.

**How it showed.** A copy from a stall was kept after the job had failed.

**Cause.** Only finished and diverged jobs needed a summary.

**Fix.** Every ended job's copy needs its ending (client/fetched.py).

**Cost.** None.

**Test.** `test_a_folder_with_a_part_of_the_run_or_with_another_is_not_taken_for_it`, in tests/service/test_fetch_all.py.
