# memory-overbooked-while-jobs-start

- **Found by** a model tester.
- **Showed:** with 2.5 GiB free, three jobs of 1.7 GiB started within a second.
- **Cause:** a machine's capacity is its free memory and the needs of its jobs, also of those that have taken nothing yet.
- **Fix:** a planned start waits unless it fits into the free memory beside the whole need of each job that is starting there, until 3 s after that job's first commit.
  In the tester's script one job then ran at a time, and 0.9 GiB stayed free.
- **Rejected:** leaving starting jobs out of the capacity. A large job would then look too large whenever a small one starts, and lose its claim.
- **Cost:** where memory is short, jobs start one after the other. The one that waits reads "next to start", and holds up later starts.
- **Test:** `test_memory_that_a_starting_job_has_yet_to_take_goes_to_no_other` in tests/service/test_demand.py.
- **Left:** a start counts for only a minute, so that a plug-in that hangs while it is prepared holds up nobody for long. A strict xfail in that test shows it.
  The whole fix needs each node to report what each job has taken.
