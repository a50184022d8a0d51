# Why did elections and replays feed each other on crowded cores?

[The check with bad disks](../tests/testers/bad-disks) runs 512 workers and 8 nodes on 4 cores. [It failed](loosened-checks.md#the-check-with-bad-disks-on-4-cores-again):
no step in 247 s after a power loss of all. Run again before any change, its first fault, a cut of one machine, cost 49.5 s and at least five elections.

## Three causes

1. **Hosts spun on the GIL.** A thread that waits for it wakes once in each switch interval, and hosts had set that to 0.2 ms. In a replay a host has 90 to 150 threads.
   In a sample of 5 s the 4 cores made 115,000 switches a second, and 98 threads waited for them. A host's loop got 0.02 of a core, and stood still for up to 1.8 s at a time.
2. **Working hosts were put out.** The limits of 0.2 to 2 s deposed leaders that were merely waiting for a core. Gauges timed that same wait, and named machines slow.
   Each moved worker needed a replay, with more threads.
3. **[Finished replays were thrown away](bugs/replayed-parents-expire.md)** after 5 s, before the slowest of them had ended. This showed only once steps committed again.

An election throws no replay away. But a full replay begins again when an unheard host is heard, so the second cause restarted those too.

## The decision

Pings already told for how long a host has stood still. [`Crowding`](../src/turncoat/protocol/crowding.py) sums that for each, with a half-life of 10 s, and one pause counts 1 s at most.

- A host whose own sum is over 1 s sets the switch interval to 10 ms.
- What most hosts have above 1 s is a *grace*, up to 2.5 s. It is added to the limits on silence, beats and lag, and while it lasts no gauge but a hung disk names a machine.
- A host whose kernel does not answer still goes after 0.3 s, as with a large model.

So a minority earns no grace, and nor does one pause of all. Only time limits change, and none of those decides what is committed.

| Not chosen | Why |
| --- | --- |
| The grace alone, as a first attempt had it | The spinning stayed, and the power loss still cost 134 s |
| A long switch interval always | The short one [is worth a little](switchboard.md) on idle cores |
| A long one only with the grace | In a trial, hosts that began before the others stood still alone, and were named slow |
| Excusing a host's own pauses in full, on top of the grace | In the simulator a paused machine was then still a member after 6.5 s |

**Cost:** on crowded cores a paused host or leader is put out about 2.5 s later, and a machine that is really slower than the rest is not relieved.

## The check afterwards

The driver, its seed and its 4 cores were unchanged. Other tests ran on the computer's other cores, and Turncoat's own modules had no cached bytecode.

| `many` | Before | After |
| --- | --- | --- |
| Faults dealt | 4 of 12 | 12 |
| Steps, all of which verify | 46 | 585 |
| From the end of the power loss of all to a commit (30 s allowed) | Over 247 s | **34.6 s** |
| The longest gap in a minority's fault (10 s) | 41 s | 3.7 s, but **10.7 s** for the removal, at which all hosts restart |
| Late answers about a stall | 20 | 0 |
| Returns over 10 s | 1 | **7**, of 12.7 to 30.4 s |

**So Live is still broken, 9 times.** The other six rules hold. Of the 34.6 s, 21 went on starting nodes, hosts and workers, and 13 on replaying 50 steps, and no replay was given up.
A returning node took 2 to 10 s just to load its code. The return after a hung disk includes a probation of 10 s. No faster start was attempted.

The rule for showing stalls did not change. Steps now take 0.5 s again, so three usual ones are under 5 s.
An earlier trial with three of the faults, on a draft without the third fix and with up to 20% of the cores stolen, took 43 s after the power loss and 38 s to its first step.

## The parts that had never run

| Part | Every step, the simulation's bits and six rules | Live |
| --- | --- | --- |
| `transformer` | Hold | **Broken once**: a return 11.2 s after a hung disk. Steps resumed 19.8 s after all had lost power |
| `window`, first run | Not judged, since it ended after 7 of its 8 faults | **Broken**: the first commit came 45 s after two disks were emptied and a third damaged, where 30 are allowed |
| `window`, again to trace that run | Hold | **Broken 4 times**: returns of 10.7 to 20 s. The same three disks cost 5.7 s |

The second run does not clear the first, of which two things are **not explained**. Its hosts' logs went with the disks.

- For most of those 45 s the status awaited the momentum of one machine's three workers. Two came back, and 5 s later were awaited again, so their replay seems to have begun anew.
- Machine 0's node ended a second before the seventh fault, with nothing in its log or the kernel's. The driver waits for that node, and gave up. The job went on without it.
  A signal from another test on that computer is possible. No kill by a stale pid was found in the parts of the source that were read.

A machine with a hung disk cannot be back within the checker's 10 s, since [its probation](../docs/operating/slow-machines.md#what-happens) alone takes that long. Neither limit was changed.
