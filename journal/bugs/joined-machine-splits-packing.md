# joined-machine-splits-packing

- **Found by** a model tester of the steps between machines.
- **Showed:** after a machine of another address had joined, a restarted host packed and the others did not. Each side crashed on the other's frames.
- **Cause:** each host worked out "on one computer" as it started, from all of the cluster's machines. That chose the format and the exchange.
- **Fix:** the leader's `Begin` carries that fact, and every member follows it. Only the job's own machines count. Lent parents and aggregates for keepers show their format themselves.
- **Cost:** one more field in `Begin`.
- **Test:** `test_hosts_that_differ_on_whether_they_are_apart_follow_their_leader` in tests/host/test_exchanges.py.
- **Not enough:** to count only the job's machines. `replace-keeper` can give one of those another address while the job runs.
