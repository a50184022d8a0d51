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
| One keeper at a time, by way of four | The plan for a restart without a quorum is argued only for odd numbers of keepers |
| **One transaction names the keepers. Hosts follow at once, and keepers in turn** | **Chosen** |

One set must hold the other. Then a step on two of three is on one of any three of the five that hold them, and a step on three of five is on one of the three that stay.
etcd's own members change one at a time, by the procedure that any empty keeper uses. A keeper with the old list would have removed the new members as strangers when it rejoined, so it now exits instead.

A disk names its keepers, so that a wrong file is refused before anything is wiped. The file therefore keeps the set before, in `was_keeper`.

From five to three, a step that has just committed may be on only one of those that stay, until the others have copied it. The former keepers' stores are left on their disks for that reason.
