# schedulers-full-tmp-blocks-jobs

- **Found by** a model tester of [typed failures](../typed-failures.md).
- **Showed:** While the scheduler's temporary folder was full, no job with a plug-in started, and no machine had a problem.
- **Cause:** A node tried only its own folder, and a preparation that lacked room was repeated on the same keeper.
- **Fix:** A node also tries its temporary folder, says so, and leaves the office meanwhile. If a block fits there and a job's files do not, the keeper [hinders that job](disk-error-in-metric-fails-job.md), which also moves the office.
- **Cost:** Two more small files a second, which are never synced.
- **Test:** tests/service/test_hindered_keepers.py, `test_a_keeper_is_unfit_for_the_office_while_its_temporary_folder_is_full`.
