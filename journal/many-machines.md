# Many machines

## What grew with the square

On 64 machines a host with nothing to do ran 150 threads at 137% of a core. By reading, for m machines and n workers:

| What | Was | Is |
| --- | --- | --- |
| Pings sent by a host | 10 m a second | To the leader as before. The others take turns, 8 in each period, and news spreads 8 to a tick |
| Threads of a host | 4 m | At most 10: [mesh](mesh.md) |
| Looking up peers in etcd | 5 a second for each missing one | Once, and every 10 s while any is missing |
| Hosts that try to take over at once | m | The first 8 that are heard and ready. The rest after 4 s without news |
| Bytes of the queue that etcd serves | 5 m² healths a second | Keepers read them. Other nodes only for a client |
| Bytes that the leader sends in a step | 300 m n | 47 m n: the record goes only to hosts that store it, and a seal has no signatures |

A node that has skipped the healths must still know at its first look who is up. It remembers etcd's revision at each of its last
refreshes, so a health's revision tells when it was written, on this node's own clock.

Two hosts that do not lead notice each other's silence later, by 0.7 s on 64 machines. Only a cut between just those two waits
for that, since the leader hears every host often. A tree for the leader's seals would remove the last factor m, but must keep
their order with the other messages while relays fail. It was not built.

The changed timing made the simulator draw a case that its seeds had missed: a leader that is heard and hears nobody cost
1.7 s, until it resigned. It now counts as lost when most machines lack a link with it in either direction.

## Stripes

Every machine needs a stripe, and there were 64. Each stripe has its own partial sums, of n or n² numbers, so 256 for every
run would slow the usual one. A new run gets one for every 16 workers, from 64 to 256, and its manifest keeps the number. So
512 workers still use at most 64 machines, and on 63 one of them holds two stripes.

## On real machines

Virtual machines of 4 cores whose links are tunnels, the headline's model and attack, one run each. The exchanges still sent 34 to
38 MB from each machine. The probe is `bench/raw_exchange.py` with 34 MB, and 38 on 128 machines.

| Machines, workers | First commit after submitting | Median step | Probe |
| --- | --- | --- | --- |
| 64, 512 | 16 s, and 4.7 s with the data set in place | 407 and 449 ms | 127 ms |
| 64, 2,048 | 6.7 s, with the data set in place | 511 ms | 127 ms |
| 128, 4,096 | 53 s | 726 ms | 207 ms |

On 64 machines a power loss of one cost a gap of 1.09 s. Cutting off the leader 13 s later, which was also a keeper, cost 1.22 s. That
run of 150 steps verified. For the 4,096 workers the chain verified, and so did steps 1, 13 and 26 of 50 before the machines had to be
given back. `verify` needed a machine of 32 GB, and was killed on one of 16.

Idle, a node takes 1 to 2% of a core, and one on a keeper 3%. But each etcd member takes 26 to 40%, on 64 and 128 machines alike, for
the nodes' healths and reads. etcd logged no rejected connection on 64 machines, and 4 on 128. A busy host had 34 threads.

What they showed, and what was changed afterwards:

- **The first leader began while some pairs were still connecting**, and made 11 attempts. Step 1 lacked 24 inputs. A run now waits
  up to 8 s for all links. The 128 machines had that, but started too far apart to show it.
- **A job's files came from the keepers to everyone**: 62 MB took 12 s to reach 64 machines and 42 s to reach 128. Nodes also asked
  their neighbours, who had nothing yet. Now six ask the keepers, and each passes the files on to three. The first commit then came after 12 s
  on 64 machines, and 16 s on 128.

## What limits each size

The headline at rate 0.004 on e41e226 or just before, with [halved sums](short-sums.md). Virtual Zen 5 machines, one run each, while other
machines of the same network ran the main job. Phases are one host's medians, in ms.

| Machines × cores | Step | Send | Craft | Extension | Combine | Build | MB sent | Probe |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 16 × 8 | 201 | 33 | 65 | 15 | 49 | 33 | 15.5 | 61 for 16 MB, 6 for an empty round |
| 16 × 4; 32 × 4 | 225; 211, 214 | | | | | | | |
| 64 × 4, stripes | 284 | 34 | 117 | 17 | 67 | 33 | 17.7 | 77 for 16 MB, 17 for an empty round |
| 64 × 4, 2,048 workers | 406 | 72 | 121 | 30 | 100 | 68 | 16.7 | The same |
| 64 × 4 and 64 × 2, 4,096 workers | 1,226 | | | | | | | |

From 16 machines on, gradients are a sixth of the step. The rest is about ten rounds in series, each of which waits for its slowest
link, and a round's cost grows with the machines. With `late = "wait"` and one key, 16 and 64 machines ended with one model, as did one machine, and
both exchanges on 16, 32 and 64. Steps 1 to 3 and the chain of each of the ten runs on up to 64 machines were verified. The run on 128 left out 0.6% of the inputs, all in steps 2 to 6, and all its 50 steps verified.

## 60M parameters

The first run of 0.4.0 at this size, on 16 machines, had two faults that no small model shows.

- **It began without five of its machines.** The 240 MB of initial weights took up to 27 s to reach them, and a run waited 8 s. Their workers
  moved, came home and had their parents replayed: steps 2 to 6 took 6 to 19 s. The wait before the first step now grows with the model.
- **A snapshot cost the leader its place.** MessagePack copied the whole state under the GIL, once for the hash and again for each keeper. The
  loop stood still for 2 s at a time, so that step had two leaders and three attempts, and took 21.6 s. Now the state is hashed and sent where it lies.

With both fixed, 16 machines took 4.2 and 4.8 s a step against 7.9 and 8.3 on 0.3.3, and the step with a snapshot 6.9 and 8.1 s. One of those runs still had
a second step of 38 s and left out 0.4% of the inputs, which was not traced. A step is about 0.7 s of gradients, 1.1 of craft, 0.8 of combine and 1.0 of build.
Its 400 MB take plain sockets 1.6 to 1.8 s, and the hosts' passes, packing and hashing do not overlap them. So 2.0 s needs fewer bytes as well as streaming.
`simulate` on one computer ended with the model of the run that admitted every input.

On 64 machines of 4 cores, with both fixed and `path = "sums"`, a step took 7 to 20 s: far worse than on 16. The craft took 4 to 14 s, for most of
which nearly all machines were idle. Two machines had 45 and 56 s stolen by their hypervisor in those minutes, against a median of about 3, and every
exchange waits for the worst of 64. That is the likely cause, and is not proved. One healthy keeper, which also scored the run, was out for a step.
Scoring ten 60M models on its one thread had not ended 110 s after the last commit, when the cluster was stopped. Hosts' loops still stand still for over
half a second at this size, which the scaled limits allow.

## Where does today's step spend its time on real links?

The step was rebuilt on one computer, where a round costs nothing. Only separate machines show what its rounds, its packing and the
links cost, and 16 of 8 cores is the size that the targets name.

bab8f22 and 0.5.0 in turns, on a new seed and an uneven split. The machines are virtual Zen 5 with AVX-512 and Linux 7.3 (BBR), and their links are tunnels.
Times are ms, and phases are the medians of one host that neither leads nor keeps. The first four runs have 150 steps, and their chains and steps 1 to 3 verified. The others were not fetched.

| | Median, mean, p99 | Send, craft, extension, combine, build | Own inputs | MB | Honest admitted |
| --- | --- | --- | --- | --- | --- |
| bab8f22 | 240, 248, 401 | 64, 75, 38, 21, 35 | 14 | 21.8 | 100% |
| 0.5.0 | 252, 261, 451 | 36, 87, 13, 61, 47 | | 22.5 | 99.95% |
| bab8f22, which found machine 14 slow at step 2 and went on without it | 190, 204, 450 | 53, 58, 32, 14, 28 | 14 | 21.4 | 99.93% |
| 0.5.0 | 237, 262, 620 | 34, 80, 12, 58, 39 | | 22.8 | 99.77% |
| bab8f22 on 8, 70 steps | 190, 227, 469 | 61, 54, 27, 16, 40 | 27 | 22.5 | |
| ... on 4 | 200, 215, 326 | 73, 48, 27, 15, 34 | 50 | 24.3 | |
| ... on 2, 50 steps, with an eighth of the time stolen | 348, 366, 707 | 133, 69, 30, 23, 74 | 115 | 22.8 | |
| 60M parameters on 16, 12 steps | 5,701, 5,197, 6,346 | 1,026, 1,508, 290, 953, 990 | 451 | 653 | |

Plain sockets took 2 ms for an empty round and 46 for four rounds of 10.7 MB before these runs, and 7 and 67 after them. Then 21.6 MB took 132 and 321 MB took 1,730,
and on 4 machines an empty round took 1 and 10.7 MB took 29. Hypervisors stole about 3% of the median machine's time and 20% of machine 14's, more towards the end, when the 60M job ran.

- **The step waits.** Cores are idle for three quarters of it. In a traced step of 255 ms a host spent 202 in 13 waits for its peers, and about 33 computing on the step's threads.
- **Small rounds cost as much as large ones.** The sums take 37 and 21 ms, and the crafted vector and the aggregate 18 and 35. Four rounds of a few bytes take 7 ms each, and two that follow large ones take 18 and 34.
- **The last step's notes hold up the next.** Inputs are in after 15 ms, and 31 on the slowest host, but the preview comes at 71: after the notes' round, the settling, the reports and the proposal.
- **The tunnel takes 2.8 core-ms for each MB** that a machine sends, with as much received: 62 in a step, beside 177 for the host, 63 for 32 workers and 23 for the node. The leader takes 22 more.
- At 60M the waits are 4.2 of 5.2 s. Packing takes 113 ms and adding 152.
- 4, 8 and 16 machines are equally fast within the noise. More of them only meet the worst machine more surely.

## The figures of 0.4.0

The headline at rate 0.004, beside plain sockets that move the same bytes.

| Machines × cores | Case | Median step, ms | Probe | 0.3.3 | Limit | Target |
| --- | --- | --- | --- | --- | --- | --- |
| 4 × 8; 8 × 8 | Headline | 307; 214 | | | Processor | |
| 16 × 8 | Headline | 221, 260, 238 | 61 to 75 | 425, 425, 442 | Ten rounds in series | 2.5 times 0.3.3: **missed**, at 1.8 |
| | ... MB sent by each | 15.0 to 16.5 | | 36 | | 16 |
| | 3 iterations | 291, 274, 323 | | 511, 567, 606 | | 2.5 times: **missed**, at 1.9 |
| | Stripes | 301, 428, 355 | 281 for 60 MB | | Bytes | 1.4 probes: **one run had 1.52** |
| 32 × 4 | Headline | 211, 214 | | | Rounds | |
| 64 × 4 | Headline, on stripes | 284. A first commit takes 3 to 12 s | 77 | No step | Rounds, which grow | 1.5 probes and the gradients: **missed** |
| | 2,048 workers | 406 | 77 | | | The same: **missed** |
| 64 × 4 and 64 × 2 | 4,096 workers | 1,226 | | | Not profiled | Commits and verifies |
| 12 × 8 | 60M parameters | 5,700 | | | Bytes and processor | |
| 16 × 8 | 60M parameters | 4,200, 4,800, in 16 to 18 GB each | 1,700 | 7,900 | Bytes, which computing does not overlap | 2,000: **missed** |
| 64 × 4 | 60M parameters | 7,000 to 20,000 | | | The slowest machine | |

One machine that lost 5% of its packets left 46% of the speed. A power loss every 15 s left 87%, with gaps of 0.46 to 0.69 s, a p99 of 0.62 s and 97% of honest inputs.
