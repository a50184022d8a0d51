# `verify` and `pack` said that no fetched cell had a run

- **Found by** a model tester. After `fetch --all` they said "3 of 3 cells have no run" of six.
- **Cause.** They took the length of planned.json for the total, but `fetch` lists only the jobs without a run there.
- **Fix.** The total is the runs that were found and those that are missing.
- **Test.** `test_a_list_of_only_the_cells_without_a_run_is_not_taken_for_all` in tests/cli/test_sweep_folder.py.
