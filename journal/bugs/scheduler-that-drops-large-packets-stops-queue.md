# scheduler-that-drops-large-packets-stops-queue

- **Found by** a model tester of the shared cluster.
- **Showed:** A scheduler behind an MTU black hole kept its office, started no job, and blamed the two sound keepers.
- **Cause:** Its fitness rested on requests that fit one small packet.
- **Fix:** Each try sends 12 kB both ways. And a keeper whose files time out on the way to a majority that answers leaves the office for a minute, whatever its tries say.
- **Rejected:** Leaving after any failure to store. Full disks elsewhere would then send the office round, and each change restarts every scorer.
- **Cost:** About 30 kB/s each way on each of three keepers. Nodes have a new request, `/peer/echo`.
- **Tests:** `test_an_idle_machine_tries_its_links_too_and_with_large_packets` and the next in tests/service/test_scheduler.py.
