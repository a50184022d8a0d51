# One host for one computer

## The problem

`run` started four hosts on one computer. Each applied and hashed the state, and they sent each other sums over TCP, with a barrier at every
round. `--machines 1` was quicker, but has one keeper, and keeps the copies of its parents on the disk that they are to outlive.

## The design

| Decision | Why | Instead of |
| --- | --- | --- |
| Four disks as before: three keepers, and the host by itself | No one loss takes both the host and a vote | The host on a keeper's machine |
| The host writes its copies straight to the keepers' disks | They are on one computer, and a copy is checked against its hash | A new call to keepers, with two tags and two copies of every byte |
| An equal share of copies in every step, in rounds of up to 100 steps | The main job wrote 64 MB of them in each of 12 steps, to the device that commits wait for. Now it is 8 MB in each | The first 12 steps of 50, which spares a replay aggregates that are cheap here |
| The launcher keeps the dead host's arena, as an unread descriptor in a socket | A killed host replays nothing, and a step pays nothing for that | More frequent copies. An index of the slots, written in each step |
| The launcher keeps a starter with PyTorch loaded | It loads beside the checks of the spec, so the first start gains too | A spare host that waits |
| A host that is paused for 5 s is killed | With four hosts its workers would have moved by then, so a run stays live | A stall until somebody wakes it |

## Under faults

`bench/faults.py lost_leader`, with and without `--one-host`: the main job with 128 workers, on 4 Zen 5 cores of a busy machine. One run each, both verified.
The median step took 0.16 to 0.19 s with one host, and 0.22 to 0.26 s with four.

| Fault | One host: gap, s | Four: gap, s | ... all are in after, s | ... steps that lack inputs |
| --- | --- | --- | --- | --- |
| The leading host is killed | 2.7 | 0.8 | 15.3 | 41 |
| It is paused for 3 s | 3.2 | 0.7 | 3.5 | 13 |
| It is paused for good | 8.5 | 0.6 | 10.6 | 41 |
| Its disk is lost | 3.9 | 0.9 | 15.6 | 39 |
| A keeper is killed | 0.25 | 0.7 | | 0 |
| Everything is killed and resumed | 8.1 | 15.3 | 15.2 | 0 |

With one host no step lacked an input, so a fault cost time and left the experiment as it was. Four hosts have the shorter gaps, and serve whoever
studies how a run goes on without a machine.

## Forks are most of a return

I had expected the imports and the replay to be all of it. But one process forked every worker, and copied the page tables of 160 MB each time.
The whole main job on the same 4 cores, with the host killed twice:

| | Workers have started after, s | Gap, s |
| --- | --- | --- |
| With the starter and the kept arena | 8.4, 8.9 | 11.3, 11.4 |
| ... and the fork server's heap in huge pages | 4.8, 5.6 | 7.2, 7.6 |
| ... and four processes that share the forks | 3.6, 2.8 | 6.4, 5.1 |

Memory stayed at 7.9 GB. Finding the 512 parents takes half a second. Making the huge pages took 0.4 s, so both changes begin at 256 workers.

## Not done

- A worker whose last input was over 50 steps old had its parent replayed. That is [fixed](bugs/old-parents-replayed-after-lone-crash.md).
- The preparer and the evaluator load PyTorch themselves. From the starter, the preparer would refuse a bad spec seconds later.

## Rounds of copies

Every step copies an equal share of the parents. A round takes 50 steps, or up to 100 if those take under 10 s. A crafted vector goes to the host's disk and one keeper's.

| With rounds of | 50 steps | 100 steps |
| --- | --- | --- |
| Gradients replayed for each worker, on average | 25 | 50 |
| ... if a keeper's disk is lost too | 42 | 83 |
| Aggregates that a keeper holds while the run is under way | 100 to 150 | 200 to 250 |
