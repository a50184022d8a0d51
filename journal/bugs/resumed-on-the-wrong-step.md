# resumed-on-the-wrong-step

- **Found by** a model tester of the shared cluster.
- **Showed:** After an orderly stop of the keepers, the downtime counted as a step's time, and two later steps were marked `resumed`.
- **Cause:** Each node noted the resume when it first read the queue. A host that had stayed up needs only the keepers, and could commit before that.
- **Fix:** A stopping node leaves a mark in the ledger. The keeper itself notes the resumes and clears its mark, before it acknowledges anything (`ledger/stops.py`).
- **Rejected:** Noting it at the stop. Steps still commit while the node stops its hosts, and a keeper that is fenced from outside just raises its incarnation again.
- **Cost:** A new key, `keepers/K/stopped`. The nodes' way stays for a cluster that an earlier release stopped.
- **Test:** tests/ledger/test_stops.py.
