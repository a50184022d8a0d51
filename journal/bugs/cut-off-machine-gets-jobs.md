# cut-off-machine-gets-jobs

- **Found by** a model tester of the shared cluster.
- **Showed:** An idle machine that reached one keeper of three had no `problem`, and got a job.
- **Cause:** A machine that is no keeper tried its links only while it hosted a stalled job.
- **Fix:** It tries them every 6 s.
- **Cost:** With 256 machines, each keeper answers about 40 more connections a second, with 0.5 MB/s each way. That is reckoned, not measured.
- **Test:** `test_an_idle_machine_tries_its_links_too_and_with_large_packets` in tests/service/test_scheduler.py. The test before it had asserted the mistake, and lost that line.
