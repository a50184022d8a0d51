# One fault during or after a change of keepers lost or stopped the cluster

- **Found by** model testers, in four ways. After five to three and a restart, etcd kept two dead voters while `keepers` said ready, and one lost disk took everything. So did one disk lost during the change. A restart of one node during it stopped the pool. A `set-keepers` that could not write the file left a cluster that no file would start.
  By our own journal, a step could also be left on one of the three.
- **Cause.** Former keepers deleted `etcd/` while they were voters. The step that removed them ran only in processes that had started before the change, and waited for the file to be copied. Keepers went by the file, and nodes by etcd.
- **Fix.** The change is [rebuilt](../changing-a-cluster.md#three-keepers-or-five): its progress lies in etcd, and no part of it waits for a file. It can be called off. Any keeper's node removes members that are no keepers', which also mends what 0.8.0 left.
  `keepers` compares etcd's members and the file with the keepers. On a cluster that is down, `set-keepers` says so.
- **Cost.** A commit has one more condition. Each keeper's node lists etcd's members once a second. New keepers count only once they have copied everything.
- **Formats.** New are the key `keepers/change`, the files `keeper/keepers` and `node/keepers`, and two fields of a keeper's report. The roster no longer names the keepers.
- **Wrong guess.** I first meant to keep the leaving members in etcd until the files were copied. That may take hours, in which each of their restarts leaves a dead voter. The store and the member can leave apart.
  The seeded model first hung for two faults of its own: its disks learned of no commit at an election, and it copied no faster than it committed.
  My first version hung for good in the sixth change of a longer real run. All were killed as the fourth voter had just removed itself, and no other disk knew that to be committed. The model had missed it, since all its disks heard of a commit alike.
  Another such run lost its quorum to one wiped keeper. A former keeper was still stopping when the next change named it, and it joined etcd on its way out. One that stops now does not.
  A model tester then found three more: [only leaving keepers ran etcd](only-leaving-keepers-run-etcd.md), [`--join` went by its old file](joined-node-waits-for-former-keepers.md), and [an unfit etcd kept a node down](new-keeper-without-etcd-never-restarts.md).
  The same tester took out guards one by one, and the model passed without six of them, since it deals one fault and has no jobs' files. Each now has a test.
- **Tests.** tests/service/test_keeper_phases.py takes both directions through each phase and fault. test_keeper_faults.py has real nodes with files of their own, the dead voters, and a leader with the old list. `TURNCOAT_KEEPER_FAULTS="SEED ROUNDS"` makes it longer.
  tests/ledger/test_change_steps.py and test_plan.py have the rules on members, and tests/service/test_table.py the fence.
