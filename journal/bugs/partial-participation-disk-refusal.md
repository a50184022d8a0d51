# partial-participation-disk-refusal

- **Found by** a model tester.
- **Showed:** 10 of 32,768 clients a round for 20,000 rounds were refused for 117 GiB of disk. 100 such rounds leave 15 MB of steps.
- **Likely cause:** `disk_of` in bundle/disk.py counts a record's entry for every worker, not for the drawn. It also counts momentum checkpoints without worker momentum.
- **Fix:** None has been tried.
- **Test:** `test_a_run_that_draws_four_clients_is_not_said_to_need_the_disk_of_all` in tests/lab/test_known_estimates.py, an expected failure.
