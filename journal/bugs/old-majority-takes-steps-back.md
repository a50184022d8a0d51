# A majority of old disks takes steps back, with no error

- **Found by** reading the manual's limits. It is beyond the promised minority, and stays open.
- **Shows.** Three keepers stop after step 3. Two start on their disks of step 1, and one on an empty disk. The run is at step 1.
- **No fix is possible.** Take a cluster that really stopped after step 1, and lost one disk. It must start, since only a minority has failed. Its keepers have the same bytes, so no rule can start one and refuse the other. A restored backup looks the same too.

| Witness | Why not |
| --- | --- |
| The disks' dates | A cluster may be off for any time, and clocks may be wrong |
| Machines that are no keepers, or clients | A cluster may have none, and they may be down |
| A counter in hardware, or another service | That is one more keeper, which can be lost or put back as well |

- **What holds.** A newer disk that answers at the restart either leads it or stops it. One that comes later is refused, with the cause, and is [not wiped](../keeper-identity.md#whose-disk-is-it).
- **Tests.** tests/ledger/test_identity.py has the expected failure and the late disk, and test_plan.py the one that answers.
