# Small jobs in a shared pool

Forty researchers who submitted sweeps of small cells at once paused each other, and none of 320 cells ended in two minutes. Alone, a sweep went through the queue
at a ninth of the rate of `simulate`. A cell has 40 workers, 25,000 parameters and 300 steps.

## Why

- Every job got at least four machines, so that losing one leaves a quorum. A cell then pays for four hosts and their rounds, which cost more than its gradients.
- A job could be paused after five times the *estimated* cost of a restart, 2 s. On busy machines a start took 9 s.
- Each waiting cell made a claim of its own. The first few took the room of other cells, and the next one took that of the large job.

## What changed

| Change | Why this way |
| --- | --- |
| A job that one machine is estimated to end within a minute gets one | A lost machine costs it a spare and a replay of a few seconds. One with `[[fault]]` is an experiment on machines, and keeps several |
| Such a job is not paused | Its estimate can be far off, as with a slow plug-in, so that ends once it is seen to have over five minutes left |
| It pauses nothing while another small job runs | It will soon have that one's room. Beside a large job, small ones so get only the overbooked half |
| A pause goes by the job's measured start | Up to 12 s, or a start on a crowded machine would keep a newcomer out for minutes |

Giving one machine only while others wait was considered. It keeps a lone job safe from a loss, but its width would then depend on the second in which it is submitted.

## What remains

On one machine a cell still costs several times what it does in `simulate`. These are processor seconds for one, with five at once on three cores of a crowded computer, where `simulate` took 14.

| Workers | Host | etcd | Nodes | Keepers | Scorer | Starting |
| --- | --- | --- | --- | --- | --- | --- |
| 22 | 20 | 23 | 14 | 11 | 7 | 4 |

The guess was that starting costs most. It is the least. The workers alone cost more than the whole simulation, since each is a process that signs.
Of the calls to etcd, only one in ten commits a step. The others poll: the scorer's reads of the head, nodes' refreshes of the queue, keepers' sweeps and the leader's beats.
Watches in place of those polls are the next thing to try. `bench/queue/cells.py` gives the rates.
