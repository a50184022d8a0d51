# What does the protocol cost the leader?

`python -m bench.control_plane WORKERS MACHINES` drives the real state machines of a whole cluster in one thread. Its times include its own
stand-ins for the ports, and no socket. They are from a busy Zen 5 computer: one run before, and the range of three now.

| Workers × machines | The leader's ms a step, before | Now | Its MB, before | Now | Another host's ms, before | Now |
| --- | --- | --- | --- | --- | --- | --- |
| 512 × 1 | 8.1 | 7.7 to 9.7 | | | | |
| 512 × 16 | 7.0 | 4.3 to 5.0 | 0.68 | 0.58 | 1.2 | 0.9 to 1.1 |
| 512 × 64 | 15.0 | 8.6 to 11.6 | 1.88 | 0.61 | 1.4 | 1.0 to 1.5 |
| 4,096 × 64 | 73.7 | 22 to 30 | 14.6 | 2.3 | 8.5 | 4.3 to 5.3 |

Of the 2.3 MB, 1.5 are the record for two other keepers, and that is mostly signatures. A host that passes entries on sends 0.6 MB more than before.

| Change | Its own gain at 4,096 × 64, by count or from the profile |
| --- | --- |
| A seal's entries go down a tree, and the rest of it goes straight to each host | 12.4 MB become 0.8 |
| The shown entries go with the preview, and the seal names only the held workers | Three hops leave the series. A seal is 840 bytes |
| A preview is a bitmap | 0.53 MB |
| A message for all is encoded once | A sixth of the leader's time |
| With more than 8 machines a host reports inputs when all are in, or after up to 50 ms | 8.6 reports from each become 2 |
| Running sums of the hosts' counts, in place of a pass over all hosts for each message | A tenth |
| A seal is hashed once, not five times on the leader and twice on each host | A fifteenth |
| A host looks only at its own audits | A third of each host's time |

The tree had been put off because a seal must keep its order among the leader's messages. Its small part does that, and the host holds it until the entries have come.

**Arrays in place of objects** were not needed. What is left for each worker is a few list comprehensions, about 1 ms each at 4,096.
Signatures were already checked only on the worker's own host, by native threads. Pings take 5% of the time for which the leader holds the GIL.

## On real machines

The question: on 64 machines, is the leader's loop or its link what a step of 512 or 4,096 workers waits for, and does the seal come before the result?
The benchmark has no sockets, no GIL and no tail, and 64 hosts do not fit on one computer.

The headline on 6a916d7, on 64 virtual Zen 4 machines of 4 cores, traced, one run each. Plain sockets took 9 ms for an empty round and 73 for four of 10.7 MB.
Hypervisors stole a median of 7 s from a machine, and 116 s from the worst. Only the small model's run was fetched. Its chain and steps 1 to 3 verified.

| | Median step, ms | The leader's own work | From the result to the candidate: median, upper quartile | MB from the leader, and from another host |
| --- | --- | --- | --- | --- |
| 512 workers, 12,730 parameters | 134 | 20 | 3.7, 8.4 | 1.2, 0.5 |
| 512 workers | 187 | 24 | 0.2, 0.3 | 12.3, 13.0 |
| 4,096 workers | 512 | 51 | 9.0, 20.7 | 16.8, 15.1 |

- **Neither is.** The preview, the record and the commit all end while the data rounds run. Only the seal is sometimes waited for, by 2% of the step with 4,096 workers.
- The small model's step is four rounds between 64 hosts, of 16 to 35 ms each. So a round costs that much without its bytes.
- With 4,096 workers the leader's machine took 106 ms for its inputs and the keepers' 92 to 124, against a median of 70. Fewer workers on those four might gain 30 ms, and was not tried.
- That job was the cluster's first, and began without 21 machines, probably while they fetched its files. It had four leaders, and many steps with a new attempt.

## Wrong guesses

- **A report that waits costs nothing.** The leader timed each machine's inputs by its reports, so 50 ms more could make one look late. The host now times its half itself.
- **Requests may leave once the loop's turn ends.** With 4,096 workers the turn also plans the guess, which kept most of them back for 16 ms.

## One computer

With 512 workers and a small model on 4 cores, the loop held the GIL for about 45 ms of a step of 165. Answers took 23% of that, messages 22%, requests for inputs 17%, ticks 13% and requests to owners 5%.
No function had more than a tenth, and nothing there was changed.
