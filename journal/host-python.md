# What does a host's Python cost a step on 16 machines?

[From the last round to the next table](three-rounds.md#what-stands-in-the-way) the median host takes 40 ms, and the slowest 76. In that stretch a host's loop, its step's thread and the thread that
delivers frames share one GIL. The question was how much of it is theirs. **It is about a tenth of the slowest host's, and trimming gains about 1 ms of that.**

## Method

The main job ran on 16 local machines with 32 workers each and `hidden = [128, 64]`, on six virtual AMD cores. The hosts were made to act as on separate computers.
One host had two of the cores to itself. The protocol's clock ran at a third of its speed, so that a step had about as many ticks and pings as one of 140 ms.
Times are processor times of 45 steps. Other programs move all of them by a tenth, so the step's thread, which did not change, serves as the yardstick. Only the hub was timed on real machines.

| For each step, before | A plain host: ms | Sleeps | The leader: ms | Sleeps | A plain host with 2M parameters, on shared cores: ms |
| --- | --- | --- | --- | --- | --- |
| The step's thread, with its kernels | 20 | 44 | 19 | 49 | 84 |
| The loop | 19 | 80 | 38 | 183 | 27 |
| ... its 13 ticks | 4.3 | | 6.7 | | 5.4 |
| ... pings that come | 0.8 | | 1.9 | | 0.9 |
| ... 92 messages to the leader | | | 12 | | |
| The thread that delivers frames | 8.6 | 103 | 14 | 212 | 15 |
| Lanes, without the GIL | 11 | 130 | 18 | 229 | 16 |
| The switchboard, likewise | 9.2 | 69 | 9.3 | 72 | 28 |
| All of the machine's workers | | | | | 79 |

A plain host sends 99 frames a step: 77 of the exchange, 12 pings, 6 to the leader, and a few probes and lent momenta. The leader sends 214.

**The profile is flat.** No handler of a plain host but the tick takes a tenth of the loop. A thread that wakes has cold caches, so a seal's hash, which takes 0.1 ms in a benchmark, takes about 0.4.
What counts is how often a thread wakes, and how much different code it then touches.

| In series, median ms of two runs | Before | Now |
| --- | --- | --- |
| From the built state until the next requests are being made | 1.01, 0.96 | 0.81, 0.71 |
| The leader, from the last report of inputs to the seal's first frame | 1.81, 2.07 | 1.55, 1.58 |
| From the seal to the table | 3.5, 3.3 | 3.0, 2.8, which is within the yardstick's change |

## Each change

| Change | Its own gain |
| --- | --- |
| A seal is hashed and recorded with no object for each of its first 256 workers | 108 to 41 µs and 110 to 54 when warm, three times a step on the leader and once elsewhere. It is the first row above. With 16 workers it costs 4 and 14 µs more |
| A ping wakes no loop. It waits in its turn for the next tick or message, and counts from its arrival | 13 fewer sleeps and 1.7 ms of a plain host's loop, in one run |
| With more than 8 members, the leader only notes a report that leaves others awaited | 1.3 ms of its loop |
| What is said about a seal has no later step looked at | 0.3 ms of it, which is near the noise |
| A seal skips two calls of NumPy | With the first change, the second row above |
| Requests that leave at once plan no second flush | 14 flushes become 9 |
| The waker reads `/proc` with three calls of the system for eight | Its burst in each second takes 0.6 ms for 1.3, when warm and with 50 threads |
| All hosts collect garbage at the same times of day | Not timed. It stops a host for about 3 ms, and the leader for 6. By count, that was in over half of the steps, and is now in a twentieth if the clocks agree |

| Together: the loop's ms, and in brackets its ratio to the yardstick | Before | Now |
| --- | --- | --- |
| A plain host | 18.7 (0.93), 17.9 (0.96) | 14.5 (0.86), 14.5 (0.86) |
| ... its sleeps | 80, 84 | 63, 63 |
| The leader | 38.2 (1.97), 38.2 (1.83) | 34.7 (1.81), 35.1 (1.75) |
| ... its sleeps | 183, 175 | 155, 151 |

**Gathering at a hub** gained most. A step ends with two gathers that no input waits for: the lab's measurement and the balance. Through one member, they take 60 frames in the whole cluster, in place of 480.
In one run a host then sent 74 frames for 102. Its lanes took 8.7 ms for 11.8, and delivering took 6.4 for 8.6. A host's report comes two hops later. On 16 real machines it gained [too little to keep](sixteen-machines.md#each-change-by-itself).

## What failed, and wrong guesses

- **That the loop fills the stretch.** It has about 5 ms of it. The rest is gradients, their examination, and the wait for the seal.
- **Letting peers' and referees' results wait for the leader's tick,** like pings. Its loop took 1.8 times the yardstick with that, and 1.7 without. It would also delay each record.
- **That crowded cores make the caches cold.** A host with two cores of its own pays as much for each handler.

| Not built | Why |
| --- | --- |
| Fewer ticks or pings | Silences would be noticed later |
| Waking Python only for a round's last frame | It would have to copy all of the round's frames then, while the step waits |
| Audits that wait while their host still lacks inputs | They take about 18 core-ms, and lent momenta are 2.2 of the 10 MB that a host sends. So the slowest host might gain 2 ms. But a late momentum makes another host's peer miss its deadline |
