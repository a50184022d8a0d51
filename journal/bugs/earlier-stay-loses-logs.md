# earlier-stay-loses-logs

- **Found by** a model reviewer, from reading `Hosts._retire`.
- **Showed:** When a job left a machine for the second time, the workers' and the host's logs of its first stay were deleted. They also went after a day while the job still ran elsewhere.
- **Cause:** One folder for a run, and an age that counted from the move.
- **Fix:** Earlier stays go to `logs/RUN/stay-N`, and the day counts from the job's end.
- **Cost:** Those logs' room, for as long as the job runs.
- **Test:** `test_a_machine_keeps_the_logs_of_every_stay_until_a_day_after_the_jobs_end` in tests/service/test_endings.py.
