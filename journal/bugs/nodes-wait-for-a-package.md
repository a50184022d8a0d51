# nodes-wait-for-a-package

- **Found by** timing on 64 machines. The cause was read from their logs and the code, and the fix has not run on as many.
- **Showed:** Some nodes took 10 or 20 s for a job's files, where others took 0.1, so the job began without them.
- **Cause:** A node that saw the job placed but not yet prepared waited for its package, from the machine above it in the tree. If that one first saw the job prepared,
  it never got the package. The wait held the lock that the bundle needed.
- **Fix:** Only keepers get a package unasked, since only they prepare jobs.
- **Test:** tests/service/test_download.py, `test_no_machine_waits_for_a_package_that_the_one_above_will_never_get`.
