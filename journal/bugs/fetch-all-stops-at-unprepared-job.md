# fetch-all-stops-at-unprepared-job

- **Found by** a model tester.
- **Showed:** `fetch --all` exited 1 at a job that was cancelled as it was prepared, and fetched no later one.
- **Cause:** A fix took `started` to mean that there is a run, and a job gets its machines before its bundle.
- **Fix:** The node's answer decides, and the command goes on with a note.
- **Cost:** None.
- **Test:** `test_a_job_that_ended_as_it_was_prepared_has_no_run_and_stops_nothing` in tests/service/test_fetch_all.py.
