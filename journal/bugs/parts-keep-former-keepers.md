# Parts of a node went on with the keepers that they had started with

- **Found by** model testers. With one keeper dead, nodes refused an earlier job's steps. Jobs with a plug-in stalled for good once appended machines were keepers. A former scheduler went on scoring, and kept a deleted job's folder.
  They also named scorers, the tokens that a node vouches for without a quorum, and `up`'s wait for a removed machine.
- **Cause.** Each client of etcd and of the keepers copied the list as it was made, and only the queue's was renewed. The relay never lengthened its list of machines. Only a keeper ran the round that stops scorers.
- **Fix.** Clients look at the process's `Cluster` for each call, and ledger/known_keepers.py alone writes the keepers there. Hosts and scorers, which have a fixed permit, are restarted. An unknown machine is looked up in the file, and otherwise counts as one that does not answer. A node that is no keeper scores nothing.
- **Cost.** A scorer restarts once in a change.
- **Test.** tests/service/test_new_keepers.py, and test_keeper_change.py for the scorer.
