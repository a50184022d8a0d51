# How does a worker get its momentum back after a crash?

Up to 0.3.3 a parent that went with its host was reset to zero. After a power loss of all machines the aggregate's norm fell
from 0.414 to 0.054 with every input admitted. The exact replay that `late = "wait"` used starts at the last mark, up to
4,000 steps back, with every worker's gradients: about 17 minutes. [docs/concepts/momentum.md](../docs/concepts/momentum.md) has what is built.

## Options

Only the last was built. The others were set aside by arithmetic, for the headline on 16 machines: 32 parents of 2 MB on each.

| Option | Each step | After a crash | Why not |
| --- | --- | --- | --- |
| Sync every parent | 64 MB a machine | Nothing to replay | 640 MB/s at 10 steps a second |
| Shared memory that outlives the host | Nothing | Nothing | Does not survive a power loss |
| Copies on the keepers | 5 MB more into each keeper | A short replay | Three links would set the pace of all |
| All parents of one step, sent over the next 50 | 1 MB a machine | 50 gradients a worker on average | One more input of each worker in memory for good, and twice the replay |
| **Each parent as it stands when its turn comes** | 1 MB a machine | 25 gradients a worker on average | |

The period trades bytes for the replay's length. A replay's largest cost on real links is not its gradients but the models:
50 to 100 aggregates of 8 MB. Snapshots come every 50 steps, so a shorter period would save little of that.

One copy of 2 MB took 5.4 to 5.8 ms of processor time at both ends together, over loopback with its sync and removal (three
rounds of 100, on a loaded Zen 5). The headline makes 7.7 a step, so 43 ms of some 3,000. A timing of whole steps with and
without copies was begun and gave nothing, at a load of 190 on 32 cores.

## What the short replay needs

**Old aggregates.** Keepers kept 128 of the headline's, which is 13 s at 10 steps a second, and at 60M parameters only the
checkpoint. A thinned aggregate turns a replay of seconds into one from the last mark. So each record carries `replay_from`,
and 0 holds all thinning while a machine is away. It is in the record, and not in a message, so that a keeper that restarts
or catches up obeys it too. Nothing else has to be remembered. A limit of 800 steps keeps a stuck replay from filling disks.

**Attackers' parents.** An ALIE input rests on all honest inputs of its step, so one lost attacker needs 384 chains replayed,
which for 60M parameters is 46 GB of memory. Three things avoid that:

- Two machines sync each crafted vector. They have it anyway, and before the step is sealed, so it is nearly always on disk
  when the step commits. Its senders are left out of the rolling copy, which saves a quarter of that.
- With `jitter`, the attacker's conduct runs again on that vector.
- The planner used to follow a crafted input back to its sender's own parent, which it does not read.

Copying whichever digest several workers share was considered first. It misses `jitter` and a lone attacker, and liars could
make pairs to raise the cost.

**Coming back together.** Attackers' parents are at hand at once, and honest ones take seconds. Handing each over when ready
would lift the attackers' share from 25% to 31% on four machines, so a host's workers return as one.

**One replay for a lost machine.** If each of 15 new hosts replayed its 2 workers, they would fetch 9 GB of the same
aggregates. The first rule sent a request to the holder of the worker's newest copy. Under repeated faults holders change, and
four machines replayed 1 to 5 parents each. Now the machine follows from the worker's home alone.

## What went wrong

- Requests were batched under their highest step. A mark's lost inputs are wanted as of an older one, so they came back as
  the current parents, and were never stored. A batch now has one step.
- `verify` accepted late inputs only of the latest mark. With marks 150 steps apart, a crash delayed three past the next
  mark, and a sound run failed.
- The replay's two stages each loaded PyTorch, in the idle class. At a load of 80 the test's workers were not back in 120 s.
  The stages now share a process.

## Figures

All on one computer that other programs loaded heavily, so they are upper bounds.

| Case | Load | Result |
| --- | --- | --- |
| 12 workers on 4 machines, a host killed | 50 | All back 5.1 s after the new host started: 2.7 s until it was admitted, 2.3 s of replay. Nearly all of both is loading PyTorch |
| 32 workers, a machine wiped and away for 25 s, 10 steps after a mark | 100 to 190 | Back on the others after 9.0 s. Going home cost them one step. The mark was whole 69 steps after it |
| The headline on 8 machines and 16 cores, all parents lost | 130 to 170 | 8 replays of 48 parents over 57 steps, 25 to 33 s each. No attacker needed one |

Two runs of 24 workers and 900 steps had a host killed every 170 steps and all machines once, under 12 kinds of attacker, one
run in `float32` with a plug-in. All 30 replays succeeded, over at most 100 steps, and both runs verified.

## Shorter replays

On real machines one machine's replay took 5.8 and 8.0 s, over 63 and 67 steps, and all at once 9 to 22 s. Sixteen machines then fetch about 75 aggregates
each, 10 GB from three keepers. With a power loss every 15 s, 90 to 95% of the inputs were admitted.

| Option | Verdict |
| --- | --- |
| A period of 10 steps | Five times the bytes, and the replay still starts at a snapshot |
| Replay only on the keepers' machines | Each would hold a third of all parents, and a job need not run there |
| Two holders for every copy | Twice the bytes |
| **All copies in the first 12 steps after a snapshot** | The same bytes. A replay has 12 to 62 steps, where it had 50 to 100 |
| **Another holder in each period** | No more bytes, since the copy before was kept anyway. Losing the holder too costs 50 more steps, not a replay from the mark |
| **Each aggregate on one host's disk, in turns** | 8 MB synced in each step, by one machine. Every link then serves, so the time need not grow with the machines |
| **Read ahead, four files at a time** | Records were read two or three times, one round trip after another |
| **No parents from a machine named for its link** | A replay instead, if they are over 16 MiB |

The changes were timed only together. On 16 real machines (cdd7913) two replays took 2.8 and 2.5 s, over 19 and 22 steps, and a power loss every 15 s left about 97%
of the inputs. On one computer at a load of 150, with 8 machines and 192 workers, all were killed: eight replays of 31 steps took 2.8 to 4.2 s. A machine that
stayed away had its workers back after 7.5 s, and one with a capped link 2 s after they were taken.

**A replay that never ended.** A machine took its workers home during a partition of eight against eight, and they were still out 45 s after it healed. Its log
shows no replay that ended or failed, so it had probably found no copy of some on its side, and begun at the mark, 3,400 steps back. The parents themselves were in
other hosts' memory, but nobody looked again. Now a host looks every second while it waits, a replay that nobody asks for is killed, and one that has taken 5 s
begins again when a silent host returns.

## Memory after faults

Workers now move after 5 s, and each had blocks of its own in the arena, so a host grew with every worker that it had ever run.
The arena is sealed against writing, which also forbids giving its pages back. So a worker may take the blocks of one that has
left, and a departed worker's outbox is freed. The gain of that alone was not measured.

`bench/memory_after_faults.py --machines 4 --set workers=48 --set 'model.hidden=[512]'`, one run each, on 4 shared cores:

| MiB | All | Hosts | etcd |
| --- | --- | --- | --- |
| At step 157 | 1,944 | 265 | 118 |
| After 20, 60 and 100 kills and pauses | 2,085; 2,145; 2,127 | 347; 352; 338 | 175; 199; 230 |
| 30 s later, at step 3,653 | 2,151 | 343 | 232 |
| Calm control, at steps 155 and 3,513 | 1,975; 2,033 | 268; 293 | 143; 186 |

That is 5.8% over the control, against a target of 5%. The hosts' part stops growing within 20 faults, and is probably the room
that they once needed with a machine away. etcd's goes on growing, and the faulted run took twice as long as the control.

It was not that room. A host's threads each had a heap of their own, which kept the largest size that it ever had, and a fault starts many threads. Now they share one.
etcd grows with its age alone, and levels off. The same benchmark, with `steps=50000` and `storage.aggregates_mb=100`, at a load of about 200, one run each:

| MiB | All | Hosts' heaps | Their arenas | etcd's heaps |
| --- | --- | --- | --- | --- |
| A heap for each thread, after 100 faults and 12 minutes | 2,309 | 383 | 53 | 198 |
| One heap, after 100 faults and 13 minutes | 2,211 | 243 | 51 | 196 |
| ... its calm control, after 15 minutes | 2,261 | 243 | 39 | 204 |

Mapped files are shared with other programs, so their part varies. Without them the last two are 1,951 and 1,952 MiB. What one heap costs a step was not timed.

## The copies and the full replay in detail

In the first 12 of every 50 steps, or 45 on one computer, a host sends its workers' parents to another machine, or to four from nine machines on. They are synced to
`runs/RUN/copies-1/`. The holder is another each time, so the copies before outlive the loss of that one too. No step waits for
this. A vector that the lab crafted is synced by two machines, which have it anyway. On five machines or more, each aggregate of
1 MiB or more is synced by one, so that replays read from all hosts and spare the keepers. With `--machines 1` the copies stay on that machine.

A crafted parent comes from the copy of the crafted vector, with the worker's own `jitter` again. That fails if the copy is missing, if the step had over 4 vectors, or if a plug-in's
`write_input` reads its parent or state. Every honest worker is then replayed, which takes about 25 steps' time and memory for two inputs of each.

A worker's own machine replays for it. If that machine stays away for 2.5 s, the next one replays for all its workers. A replay is given up when nobody waits for it.
One that has taken 5 s begins again when a silent host returns, which may have better copies. Parents of over 16 MiB are replayed sooner than sent over a slow link.

## When a replay fails

| A replay | Then |
| --- | --- |
| Needs a file that no keeper or host has any more | It starts earlier, at worst at step 1 |
| Fails on one machine, or that machine twice fails to send the result or a copy | The next machine tries |
| Keeps lacking memory or disk, or no machine sends its result | The status says so. After four failures in a minute or more without a commit, the machine that waits for it is turned away. Once all are, a job fails, and `run` stops and can be resumed |
| Needs a keeper that is away | It waits, and the status says so |
| Fails in the code four times in a row, and not on just one of several machines | The run fails with that error |
| Gives an input that differs from the committed one | The run fails as [nondeterministic](../docs/concepts/promises.md#nondeterministic-code) |
