# stuck-job-takes-its-room-back

- **Found by** a model tester.
- **Shows:** a job that has stalled for good is paused after 300 s for a heavier user's job, and starts again within a second. The other goes on waiting.
- **Cause:** any stuck job can be claimed, but once it has left it is in line by its owner's usage. `behind` puts it only behind that owner's jobs.
- **Fix:** It ranks after each researcher's next job that was waiting when it gave way. Later ones do not pass it for that, so it is not starved. Once the other has
  had its turn, it may claim its room back like any light user's job, since it may have recovered.
- **Test:** `test_a_stuck_job_that_gave_way_does_not_take_its_room_back` in tests/service/test_fair.py.
