# accepted-job-is-prepared-for-ever

- **Found by** a model tester of the operator's tools.
- **Showed:** A job that had uploaded a folder named `checked.json` stayed `starting` for good, and held its room. A path that was too long got a 503.
- **Cause:** Every `OSError` was taken for the machine's, and so for one that passes.
- **Fix:** An error that speaks of a path, on a disk that works, fails the job after three tries. In the check it gives 400.
- **Cost:** None. Errors of room, limits, the disk and the network are still waited out.
- **Test:** `test_a_preparation_is_not_tried_for_ever_unless_its_error_may_pass` in tests/service/test_job_errors.py.
