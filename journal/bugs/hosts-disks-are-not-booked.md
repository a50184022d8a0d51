# hosts-disks-are-not-booked

- **Found by** reading the scheduler.
- **Showed:** Two jobs that each needed 9 GB of a host's disk both started there, with 10 GB free.
- **Cause:** A start compared its need with the free room alone.
- **Fix:** The needs of that machine's running and paused jobs are taken off first.
- **Cost:** What those have written already counts twice, since no node reports it. So a job can wait, or go to a keeper's machine, though it would just fit.
- **Test:** tests/service/test_bookings.py.
