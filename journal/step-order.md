# In which order should a step's work get the cores?

In 0.2.0 the headline took 1.77 times its bare gradients on 32 Zen 3 cores, with half of the cores idle on average.
[The earlier profile](step-speed.md) blamed the GIL, and planned exchanges in native threads.

## How it showed

A trace of one host had the same two small exchanges twice in a step. Before the attack they took 8 ms, and after the seal
35 ms. The difference was the audits, which began at the seal: 48 gradients, and 24 lent parents of 2 MB. The next step
waits for the combine, and not for them.

Samples of each core, drawn as one line of letters per core, showed the second problem. The last 50 ms of the gradients ran
on five or six cores, each with a queue of workers, while the others were idle.

## The method mattered more than any idea

Whole runs of two variants could not be told apart. One commit took 160 to 290 ms on one computer within an hour, as other
tenants came and went, and a round of twelve variants on a quiet one took eight minutes and gave one figure each.

So the options were drawn at random inside one run, anew for every three steps, and their effects were fitted by least
squares (commits 695369a and 208865c, with `bench/trial.py`). Drift then falls on all of them alike. Two runs of 100 s
settled twelve options to within 2 or 3 ms. The fit assumes that effects add up, and a step is the sum of its phases on the
critical path.

## The first trial

Zen 3, Linux 6.18, 388 steps. Changes in ms from a step of 290, in which the audits start at the seal.

| Option | Step | Where | Kept |
| --- | --- | --- | --- |
| Audits start 8 ms after the seal, or 20 | −8, −9 | | |
| Audits start after the build, and the gradients are paced until all have answered | −4 | Combine −29, send +16 | |
| **Audits and owners are asked after the build, and then all gradients at once** | **−27** | Combine −28, craft +5 | Yes |
| **The idle class instead of nice 19** | **−15** | The record comes 20 ms sooner | Yes |
| **Turns of 20 ms for workers** | **−10** | Send −5, combine −3 | Yes |
| **Workers are woken on one core after another** | **−5** | Send | Yes |
| Kernel threads sleep on cores of their own | 0 | | |
| A switch interval of 0.2 ms | 0 | | |
| Eight checking threads instead of four | +5 | | |
| Referees at normal priority | +6 | | |
| A pass in 32 runs instead of 8 | +6 | | |
| Pacing for twice as long | +6 | | |
| Each holder's sum travels while the next is made | +11 | Four barriers instead of one | |
| Frames are hashed and sent in chunks of 512 kB instead of 4 MB | +15 | | |

On a disturbed Zen 5 with Linux 7.3 the new order gave −25 (± 8), and the three scheduler options nothing beyond ± 6.

## The second trial

On top of the first's winners: 234 steps on a busier Zen 3, and 114 with no attack.

| Option | Headline | No attack | Kept |
| --- | --- | --- | --- |
| **Waking on one core after another** | −7 | −10 | Yes |
| **A worker yields between a check and its input** | −5 | −7 | Yes |
| **The aggregate and the model are hashed side by side** | −8 | −8 | Yes |
| **More threads to finish the sums** | −6 | 0 | Yes |
| More threads to add the partial sums, or for the optimizer | −1, 0 | 0, +3 | |
| Three checking threads, or two | −1, +6 | +1, +15 | |
| Chunks of 32 MB | +3 | −2 | |
| Turns of 0.1 ms for the host's loop, or of 100 ms for workers | +1, +4 | +8, +4 | |
| Audits at the seal | | +1 | |

With no attack there is no craft for the commit to hide behind, so early audits were expected to win there. They only break
even, and one order serves both. Only 2 of the 8 ms of the hashing show in the build, so the errors are larger than the fit says.

Not tried in isolation: a host sends each input's total distance with its pieces' distances, so that a decision on whole
vectors needs no exchange of its own.

## Wrong guesses

- **Overlap.** Every change that cut work into more pieces to overlap them lost. Each piece is another hand-over of the GIL.
- **Pacing**, which 0.2.0 added, and the **idle class**, which it dropped. Both verdicts came from a few whole runs. Owners
  probably starved in the idle class because they queued on one core while others were free.
- **One place on each core, refilled by the host as workers answer.** The host's loop answers too slowly for that, and 25 to
  35% of the cores stood idle throughout. It was seen in one profile and not kept.

## What it costs

The record now comes as the next gradients end, not in their middle, so the keepers work during the craft and slow it by
5 ms. In steps with a new conviction the second recomputation delays the preview by about 10 ms. A commit that takes longer
than the craft and the extension, about 60 ms, is on the critical path. Sending the aggregate to the keepers before the
record exists would remove most of that, and is the next thing to build.

## What the new order broke

The trials had fitted step times only. Running every benchmark on the result showed two targets that had held in 0.2.0 and
no longer did. Both came from a worker now owing its check and its next input at once.

| Miss | Cause | Change | After |
| --- | --- | --- | --- |
| Peers answered 98.2% of their audits, against 99% | A peer whose parent must travel is asked last, and queues behind a core's gradients. The [early stand-in](faults-from-outside.md) for the last few took it for paused | That rule is gone. A paused worker misses its check and its input in the same wait | 99.8 to 100% |
| Under a flood, 78% of calm speed on Zen 3 and 43% on Zen 5, against 85% | The junk after a check came while the input was owed. It used up the budget of 32 frames, and the input waited 100 ms | A short pause, and then one `recvmmsg` for all that has queued | 89.5% and 99% |

Without the early stand-in, a paused worker's longest step was 2.73 medians on Zen 5, against 2.5. The owners' deadline
added 2.5 times the defense's time to the inputs' deadline, which already holds the owners' work. The longer of the two gives 2.25.

A larger budget of frames would have passed the benchmark, and failed for a script that sends a few more. Lending parents at the
seal brought the last peer 13 ms forward, but puts 4 MB on each real link ahead of the partial sums. That, and referees at normal
priority, were seen in single runs and not kept.

The flood missed once more, on 2b5f5af, with 55.6%. The machine's hypervisor reported that its cores had waited 530 s for real ones
during that run, against 1 to 23 s in the five runs around it. To rule out the code, the flood then ran four times on each
commit, in turns, with the stolen time recorded. 2b5f5af made 97.1 to 100.2%, and 0.3.0 made 95.1 to 103.6%, with at most 7% stolen
in any 5 s. The benchmark compares two stretches of one run, so a neighbour who arrives between them can fail it.

## The third trial

A trace showed a host still sending requests 30 ms into a step of 110. It woke each worker twice, and the second time had to move a
process that was already queued. Options were drawn anew for every step (07a739c). Changes in ms, with errors of about 1 on Zen 5 and 2 on Zen 3:

| Option | Zen 5: headline, no attack | Zen 3: headline twice, no attack | Kept |
| --- | --- | --- | --- |
| The step | 108, 114 | 282, 269, 285 | |
| **One waking for a worker's check and input** | −3.5, −3.5 | −0.7, +0.7, +4.2 | Yes: also −9.5 of 182 with uneven machines on Zen 5 |
| No choice of core for requests that need no gradient | −0.9, −0.5 | −1.4, −3.4, −3.3 | No: 1%, for another special case |
| The lab's measurements 10 ms later | 0, +1.6 | | No |

## What is left

One step of the headline on Zen 3, from the moment that its state is built, in ms. Bare gradients take about 180 there.

| Part | Ends at | Why it cannot overlap |
| --- | --- | --- |
| 384 gradients with their checks, and the audits of the step before | 155 | All cores are busy |
| The attack: a pass over 770 MB, moments between hosts, one crafted input | 213 | ALIE needs every honest input |
| The attackers sign, and the seal | 225 | It needs the crafted input |
| The combine, a second pass, and the next state | 269 | It needs the seal |

The gradients are already cheaper than the bare ones. The rest is two passes at the speed of memory and the exchanges between
them, in series. Each further clipping iteration adds two passes and four exchanges, 60 ms, where the target of 1.3 allows 45.

With uneven machines the host of 24 cores serves 384 workers from one event loop. Its samples are spread over reads, sends and waits
for the GIL, with no part to remove. The faster the cores, the more that shows. Several hosts on a large machine would avoid it, and were not built.
