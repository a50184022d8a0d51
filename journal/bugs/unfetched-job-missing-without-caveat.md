# unfetched-job-missing-without-caveat

- **Found by** a model tester, with `fetch --all` of a running sweep.
- **Showed:** A cell was the mean of one seed of five, with no caveat in `table.csv` or LaTeX.
- **Cause:** Jobs that ended during the download were listed as `finished`, and a caveat counts only other states.
- **Fix:** A run that is only listed is `finished but absent` or `diverged but absent`. No cost.
- **Test:** `test_a_job_that_has_a_result_and_was_not_fetched_is_named_in_its_cell`.
