# job-skips-fault-on-other-machine

- **Found by** a model tester of the shared cluster.
- **Showed:** A job whose fault named a machine that it did not get finished without that fault, and said nothing.
- **Cause:** `machine` was a number in the whole cluster, which the placement ignores.
- **Fix:** A job numbers its own machines, as `run` does, and a spare inherits the number. The job gets enough machines, or is refused. The strike is claimed in etcd, or it would hit each spare in turn.
- **Cost:** A job that is on only some machines has another victim than before, also if it was queued before the upgrade.
- **Tests:** the last in tests/ledger/test_claims.py, and the last in tests/service/test_http.py.
