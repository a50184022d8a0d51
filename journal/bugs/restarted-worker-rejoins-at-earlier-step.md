# restarted-worker-rejoins-at-earlier-step

- **Found by** a model tester's fault load.
- **Showed:** A worker's log of adoptions had step 539, and then 511. No committed value was wrong.
- **Cause:** A restarted host replays from a snapshot while its new workers are already up. It tells them its step after every 512 adoptions, and as it
  stops, whether or not it has caught up.
- **Still open.** No fix was run. A new worker should be told nothing until its host has once reached a head that it read from etcd. `Workers` does not know
  that, and a host that stops must then not wait for such workers' logs. That changes how every host stops, and there was no time to test it under load.
- **Test:** `test_a_new_worker_joins_at_the_end_of_its_hosts_replay` in tests/host/test_backlog.py is expected to fail. It shows the long replay, not the stop.
