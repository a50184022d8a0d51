# memory-overbooked-while-jobs-start

- **Found by** a model tester.
- **Showed:** with 2.5 GiB free, three jobs of 1.7 GiB started within a second.
- **Cause:** a machine's capacity is its free memory and the needs of its jobs, also of those that have taken nothing yet.
- **Fix:** a planned start waits unless it fits into the free memory beside the whole need of each job that is starting there, until 3 s after that job's first commit.
  In the tester's script one job then ran at a time, and 0.9 GiB stayed free.
- **Rejected:** leaving starting jobs out of the capacity. A large job would then look too large whenever a small one starts, and lose its claim.
- **Cost:** where memory is short, jobs start one after the other. The one that waits reads "next to start", and holds up later starts.
- **Test:** `test_memory_that_a_starting_job_has_yet_to_take_goes_to_no_other` in tests/service/test_demand.py.

At first a start counted for only a minute, so that one that hangs held up nobody for long. Now it counts until its first commit. After a minute it holds up only the owners
whose jobs need that memory, and once it is stuck it is paused for them. No node has to report what a job has taken, as was first thought. The cost: beside a job that never
commits, one that might fit can wait five minutes. tests/service/test_bookings.py shows it.
