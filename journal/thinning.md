# How does a keeper know what it has thinned?

It writes the floor into its label before it removes a file. Three other ways were weighed.

| Way | Why not |
| --- | --- |
| Work it out from the head's record, as 0.6.0 did | `replay_from` falls back to 0 while a machine is away |
| Take whatever is absent for thinned | A file may be lost, or not fetched yet. One answer of "thinned" ends a reader's search, so the scorer would skip an evaluation that another keeper could serve |
| Mark exact labels with a new field | 0.6.0 takes an unknown field for damage, and writes the label anew with floor 0 |

Labels of 0.6.0 are mended from the records alone, in ledger/files/floors.py. A record holds thinning back by at most 800 steps and a snapshot's
period, so no earlier head can have allowed more than the present one.

A replay whose file has gone plans again. On a run's folder it then counts on nothing that may be thinned, since a quick run would overtake every
new plan. A host's replay cannot afford that: it would recompute all workers from the last mark. Its files are held for it, so it reads each one as it plans.
