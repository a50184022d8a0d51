# What a step's requests cost

The main job makes 1,060 requests a step: 512 inputs, 512 slices and 32 audits. With one host its loop sent, read, decoded and posted each of them.
Figures are processor time on four shared Zen 5 cores, where a step takes 440 ms. Runs differ by about 10%.

## The host

| Change | Before | After |
| --- | --- | --- |
| The switchboard: native threads send, read, verify and examine, and the loop gets batches. With it, cheaper arena blocks and reports | The loop takes 111 ms a step | 57 to 65 |
| Garbage is collected every 3 s, not by count | 3.4 ms a step | 0.5 |
| Processes are listed only when they change | 3.2 | under 0.5 |
| The build does not wait while owners are asked | 18 ms of waiting | 2.2. The owners' work then slows the build, by most of that |
| No table of all parents at the seal, and a switch interval of 0.2 ms | 4.5 ms from the last signature to the combine | 2.8 |

The aim of 25 ms was missed. Of 60 ms, 14 are ticks and chores, which follow the clock and so shrink with the step. The rest is Python that touches a few
objects for each request, on cold caches: 7 to 10 ms to ask for inputs (2.3 warm), 13 for answers, 6 for the leader, 3 to adopt and 2.3 to ask owners.
Less would take arrays in place of objects, all through protocol/.

The loop is woken once half of a kind's open requests have ended, or after 4 ms. So the last answer finds little before it.
Committed steps lie in a ring in shared memory, so an order is one request, and the host keeps no backlog for each worker.

## The loop starves among awake workers

A host's thread weighs 1,024 and a worker 423. With 100 workers awake on a core the loop gets 2% of it, and with 16 it gets 13%.
It still runs at once after a sleep, but 7 ms of work then took 250 ms.

- **Wrong guess:** asking for inputs 32 at a time, and for slices 64 in a turn of the loop, would start the cores sooner. The later requests went out up to 250 ms late.
  Owners missed their deadline, and up to 4 honest inputs of a step were left out.
- **Now** four workers for each core are woken first. The others are woken once all requests are made, and a leader on this host has heard that the step is open.
  In some steps it still hears that over 100 ms late, perhaps because a starved thread holds the GIL.
- **At most two requests open for each core** cut the build from 21 to 6 ms, and the way to the first requests from 9 to 4.7. The step stayed the same (457 against 461 ms), since four cores are never idle.
  It may gain on 32. It would need a timer for silent workers, and would change a run's share beside other programs.

## A worker

| Microseconds, with a signature of 55 | Before | After |
| --- | --- | --- |
| An attacker signs the crafted vector | 231 | 100 |
| An attacker's slice | 191 | 135 |
| An honest slice, of which 29 are the sum | 144 | 125 |

Waking and receiving add 55 to 60, as in a bare Python loop. The adoption log takes 25 a step, and is still written in every step.
An attacker reuses its plan while the same workers strike, and its conduct is called only where that departs from an honest one.

## Ed25519

| Microseconds, warm | Sign | Verify |
| --- | --- | --- |
| PyNaCl 1.6.2, which stays | 17 to 22 | 50 to 60 |
| OpenSSL, through `cryptography` | 27 to 32 | 92 |
| Debian's build of libsodium | | 39 |

Debian's would save 1% of a step, and need a system package. `awscrt` holds AWS-LC, but offers no call to sign or verify with Ed25519.

## Floods

A flooder's answer lies behind its junk, so a host that reads it slowly and also awaits it slows the step. Now junk up to 256 frames a request is read in bulk after 1 ms, and a worker who
sends more is read slowly and not awaited. These are medians of ten steps, as multiples of the calm steps before, with 100 liars in a block among 448 workers. One run each.

| | Machines | Step |
| --- | --- | --- |
| 200 frames an answer, until expelled | 8 | 0.94 to 1.16 |
| | 1 | 0.86 to 1.05 |
| 200 frames, never expelled | 1 | 1.11 to 1.16, and 1.12 in processor time. That is the flooders' own sending |
| 100,000 frames, never expelled. Their inputs are left out | 1 | 0.99 to 1.15 |

A fixed cap of 1,024 saved frames made steps of 1.5 s. As a machine's liars are expelled the last few own all its slices, and flood after each.
Their time in flooding also counted as computing, for which a step waits.

## The limits

Unasked frames are dropped in bulk, and only while their worker owes an answer. More than 256 for each request are a flood, though a worker can save up the share of
three requests. With `late = "drop"` a worker who floods is read at 1,000 frames a second, and is not awaited for the next 64 steps.
