# dead-disk-fails-plugin-job

- **Found by** a model tester.
- **Showed:** One machine's dead disk, or a flipped bit in its copy of a plug-in, failed a job for good.
- **Cause:** A host passed on any error of a plug-in as the run's failure.
- **Fix:** It first tries its disk and hashes its copy, and ends if either is bad. Checks, preparations and scorers try theirs too.
- **Test:** tests/service/test_bad_disks.py.
