# restarted-worker-rejoins-at-earlier-step

- **Found by** a model tester's fault load.
- **Showed:** A worker's log of adoptions had step 539, and then 511. No committed value was wrong.
- **Cause:** A restarted host replays from a snapshot while its new workers are already up. It tells them its step after every 512 adoptions, and as it
  stops, whether or not it has caught up.
- **Fix:** A new worker is told of a step only with a request, or while its host has reached the head that it read from etcd. A host that stops waits only
  for the logs of those that it tells. No cost.
- **Test:** `test_a_new_worker_joins_at_the_end_of_its_hosts_replay`.
