# An attack table dealt all clients anew

- **Found by** a model tester of tasks and their numbers: a run and its control were two federations.
- **Cause.** The honest workers shared the clients, and were fewer than those.
- **Fix.** With one client for each worker, all workers share. Stored runs keep the flaw `redealt_clients`.
- **Cost.** An attacker's client is then held by no honest worker.
- **Test.** tests/training/test_clients.py.
