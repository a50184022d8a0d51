# speed-of-slow-job-is-wrong

- **Found by** a model tester.
- **Showed:** After a pause of 4 s, a job of 0.25 steps a second read 0.10 to 4.88. A waiting job was told from 0.19 to 55 h.
- **Likely cause:** A stall empties the window of `Turn.pace` in queue/scheduling/scheduler.py. The step that ended it is seen a look later, and counts as made between two looks.
- **Fix:** None has been tried.
- **Test:** `test_a_slow_jobs_speed_after_a_stall_is_under_twice_the_truth` in tests/service/test_known_queue_issues.py, an expected failure.
