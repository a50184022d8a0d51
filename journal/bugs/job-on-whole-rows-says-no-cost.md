# job-on-whole-rows-says-no-cost

- **Found by** a model tester.
- **Showed:** A large job's manifest had the note on what a defense on whole `rows` costs, and none of `submit`, `queue`, `follow` and `fetch` printed it.
- **Likely cause:** Only cli/runs.py reads `ROWS_REMARK`.
- **Fix:** None has been tried.
- **Test:** `test_whoever_fetches_a_job_on_whole_rows_is_told_what_they_cost` in tests/service/test_known_queue_issues.py, an expected failure. It has only `fetch`, with a stand-in for the cluster.
