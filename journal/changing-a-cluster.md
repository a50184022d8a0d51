# Changing the release and the keepers under jobs

## Two releases

In a rolling upgrade to 0.7.0, hosts of 0.6.0 kept crashing on the new frames. A release also writes bundles and records that an earlier scorer cannot read.

| Option | Verdict |
| --- | --- |
| Frames that both releases read | Every change of a round would have to be written twice |
| Place each job on machines of one release | The scheduler's machine prepares and scores all jobs, so one of the two kinds has no scorer |
| A node waits while any earlier one is up | One machine that was down during the upgrade would stop the pool when it returns |
| **The board names the cluster's release, which rises once no earlier node is up** | **Chosen.** Before that the later nodes wait, and afterwards the earlier ones |

0.7.0 knows nothing of this. But it refuses a board of another format, and a node that cannot read the board starts no host. A host that was cut off meanwhile fails the handshake, which names the release.

## Three keepers, or five

With three, one dead keeper and one restart stop the pool.

| Option | Verdict |
| --- | --- |
| Edit the file and restart the nodes in turn | Hosts of one job would count different majorities for as long as that takes |
| One transaction names the keepers. Hosts follow at once, and keepers once the file is copied | 0.8.0. Its progress lived in running processes, and it [lost clusters](bugs/change-of-keepers-loses-cluster.md) |
| One keeper at a time, by way of four | Hosts would restart twice, and a change that stops halfway leaves four |
| Commits need a majority of both sets for a while | Leaders and hosts would have to count two quorums |
| **Those whose acknowledgements count change once. Beside them, keepers are joining or leaving** | **Chosen** |

etcd holds the `KeeperSet`. ledger/quorum/change.py decides each step from it, from etcd's members and from the keepers' reports, so any keeper's node takes the next.

| | To five | To three |
| --- | --- | --- |
| The command | The two are joining | The three are the keepers, and the two are leaving |
| etcd | Each enters as a learner, one at a time | Each is removed, one at a time |
| Files | The two copy everything | The three copy what they lack, also from the two |
| The end | The five are the keepers | The two are let go. Then they stop, and then they delete `etcd/` |

Why each step is safe:

- **Steps.** One set holds the other, so the new majorities meet the old. A commit is conditional on the list of keepers, so a host that has heard nothing commits nothing. The change ends only when every wanted keeper holds each step from before it.
- **Jobs' files.** Each step writes the queue's fence, and a node that sees a new fence reads the keepers before it stores. So no file is named that only an earlier majority holds.
- **Members.** etcd's guide to runtime reconfiguration (3.4) asks for one change at a time and a working majority, and allows the removal of the leader at the price of an election. So a leader hands over first.
  Its own check of that majority, `strict-reconfig-check`, is off here, so `member_to_remove` makes it: the rest must have a live majority. A live member stays until all wanted keepers vote.
- **Restarts without a quorum** must survey every machine that may vote. So each disk remembers the set, keepers tell each other the latest, and nobody enters etcd or stops before a majority has remembered that it will.
  One that is joining or leaving need not answer if it has no vote, or is the fourth of four: two majorities of four share two disks, so one may be old.
  The member that was removed may be the only one to know that this is committed. The best disk is then told so before it starts, or it would wait for three votes where two start.
- **The file** only says where to begin asking. The command writes it first, since a file that is ahead misleads nobody. Its `was_keeper` tells it from an edit by hand, which is still refused.

Not covered: with five voters of which two are silent, a restart without a quorum waits for one of them, as it does with five keepers.
The model in tests/service/keeper_world.py has no diverging logs. Those are left to the tests of the plan and to real clusters.
