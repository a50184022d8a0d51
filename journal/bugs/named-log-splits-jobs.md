# named-log-splits-jobs

- **Found by** the developers, and listed as a known issue.
- **Showed:** A report kept jobs apart if their plug-in appended to a log that was already there.
- **Cause:** The log was pinned for being named. The note that a step wrote it stayed on the job's machines, and was deleted with the host's folder.
- **Fix:** A machine keeps its notes with the host's logs. As the job closes, the scheduler asks its machines which pinned files were written, and stores that
  with the results, in `written/`. The jobs of one submission also [pin the same contents](job-reads-file-as-of-its-start.md) now.
- **Cost:** One request to each machine as a job with pinned files closes. Until then, or if no machine that wrote the log answers, the log still counts.
- **Rejected:** Ignoring files that are only named, or that only gained lines. Either would average jobs whose steps read different configs.
- **Test:** `test_a_job_runs_as_submitted_and_its_log_is_no_part_of_its_experiment` in tests/service/test_submitted_files.py.
