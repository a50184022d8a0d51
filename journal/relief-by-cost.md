# When does it pay to take the work off a machine?

In the main job on 16 virtual machines, relief kept 5 out on average, and the job ran a third slower than short runs that had lost none.
[The old design](slow-machines.md) had 65 thresholds on causes. It relieved a robbed machine that delayed nobody, and never counted what the others then had to do.

## The rule

protocol/relief.py has it, with its constants. exchange/waits.py measures, and protocol/causes.py compares the gauges.

- **The wait.** Once half of the others have been heard in a round, the j that are missing are each charged 1/j of the time. The median host's figure counts. The leader does the
  same for inputs. Only the latest ticket counts, since no step awaits the checks of an earlier one, until those have waited for a whole report. A machine that is out of the attempt, or lacks half of its inputs, is awaited all the time.
- **Its cap.** That counts only up to the share of its speed that the machine's own gauges say it has lost, and not at all below a fifth.
- **The link.** Each frame carries its sender's time, and the quickest frame sets the offset of the clocks. A machine is charged the time in which frames to it, or from it, travel, beyond twice the usual.
- **The debt** grows by the charge less the others' extra share, which is the machine's share of the work and at least 10%. Machines that are as slow count as a group. At 1 s, or two steps, it goes.
- **The return** comes after 7 s, doubling, once the cause no longer shows. A named link's time runs from its last loss of packets.

A leader's `phases.jsonl` has each machine's `accounts` under `vitals`: the shares `in_rounds`, `in_transit`, `for_inputs`, `explained` and `charge`, and the debt in seconds.

## Options

| Option | Verdict |
| --- | --- |
| No relief | One machine that lost 47% was last in two thirds of the rounds, and the others waited 30 to 50% of the time for it |
| The quick variant (the commit "Relieve fewer slow processors, by three small changes"): no least toll, and at most an eighth out for processors | [Timed on real machines](sixteen-machines.md#relief), and taken out again |
| Charge only the last sender, since the last but one | Not built. Two robbed machines hide each other |
| **Stragglers share the wait, capped by gauges, and links are timed by their frames** | Chosen |

In the simulator, whose machines now have cores, 16 machines lose 5 to 16%, and every 2 to 4 s two others lose 30 to 50% (tests/simulation/test_theft.py, four seeds):

| | Steps | Machines out |
| --- | --- | --- |
| No relief | 121, 105, 138, 134 | |
| 0.8.0's | 123, 104, 135, 132 | 0.8, 1.2, 1.6, 0.3 |
| No relief, beside the new code's messages | 123, 104, 137, 134 | |
| The rule | 123, 104, 137, 134 | 0 |

The simulator's changes are cheaper than real ones, which cost a step of 0.25 to 0.4 s to go and one of 0.55 to 0.8 s to return.

## What the pure rule could not do

| Guess | What happened | What was kept or added |
| --- | --- | --- |
| Waits show a narrow link | Its frames leave in turn, so each receiver becomes a straggler too. A link that left 30% of the speed was charged 6% | The time in transit, which was 90 to 100% there |
| Time in transit is all cost | A shared link was charged 15 to 30% and cost next to nothing | Only what is beyond twice the usual counts |
| A wait is the host's own once its workers' time is subtracted | One slow held worker left hosts waiting for each other in different guesses, and a sound machine was relieved (seed 10000032) | No wait counts without a cause. So an older processor with idle cores stays, as it did before |
| A machine can simply be tried again | Not built: each try on a narrow link costs seconds, and its workers miss steps | The gauges put the try off. A named link and the leader's send probes of 2 MiB |
| Theft shows on a machine that is out | It hardly does. On real machines 17 returns in 3,000 steps nearly all failed, at 2.5 s each, which was 9% of the run | Theft as a share of the time that it wants puts the try off. A failed try ends at 0.3 of the price and doubles the wait twice, which the next leader knows |
| No other probes are needed | A link that drops only large packets went on pinging, and each step took 3 s | A probe of 9 kB to the leader, four times a second. Sent to all peers in turn, it got the wrong end of a pair put out in 4 of 24 seeds |
| Crowded cores charge nobody | Two of eight sound machines were named | Their higher bar of 7/8 |
| One report is a bounded charge | A pause showed twice: as theft, and then as late frames | A first report counts for 0.5 s, and reports that pile up count once |
| The others judge a slow leader | [It puts them out first](bugs/narrow-leader-stalls-job.md) | Half the price, and no excuse |

The count of outages and the hung disk stay as they were. The stage in which a machine lost only its stripes is gone: most of a robbed machine's delay
is its workers', and it cost an attempt of its own. A mild slowness is now relieved later than before: a step that is a third longer, after about 5 s and not 2.5.

## What it costs

These limits of 0.8.0's tests are not met. Each is an expected failure, beside a test of today's behaviour.

| Case | 0.8.0's limit | Now |
| --- | --- | --- |
| One of 4 machines stands still 90% of the time, at 60M parameters and steps of 10 s | Relieved in 15 s | 31.5 s |
| One of 4 loses 30%, and its inputs are awaited, with steps of 0.19 s | 6 s | 20.5 s |
| One of 5 has full cores and inputs that take twice as long, with steps of 4 s | 5 s | 27.5 s |
| One of 6 is crowded for 4 s | Still out 6.5 s after that | Back after 4.8 s |

The second gains only 5% of the time by its relief, and the third 30%, against a change that costs 8 s. To meet those limits the rule would have to ignore cost.
Waiving the two steps for a gross cause might meet the first, but a change does cost whole steps, so it was not built. Nor was a processor's probation from its last sign,
which would keep robbed machines out for longer than in the runs that were timed.

## What other luck showed

New messages give every seed of the simulator other times. Five tests then failed.

| Case | Cause | Change |
| --- | --- | --- |
| Seed 6000117 | Of two machines that cannot hear each other, each attempt could keep the one without workers | The one with workers stays |
| Seed 6000257 | A run waited 8 s at its start for the links of a machine that it leaves idle | It does not |
| Seed 6000161, starved | One piece of work takes 5 to 16 s on a machine that is 11 times as slow. The old code broke Live in 22 of 30 such draws | Live allows the time that slowness adds to that piece, if it is over 5 s. It also showed that waits in checks, and reports without a frame, were not charged |
| The limits on a return | They were each case's own draw. The mean of 120 cases was 3.30 s before, and is 3.31 | The same limits, and one on the mean. For a power loss alone they are paired in order of size |
| A store that stops moving | It is sealed again after 10 s, so Live's 10 s held only between two of its looks | The gap is asserted, under 10.25 s |

## Under faults

A model tester who wrote none of it ran [the check of a pool](../checks/promises/README.md#a-whole-pool) once on 6479fcf0, with seed 72 and 400 steps of the main job, on 18 cores in place of 28.
That was 20 faults, 40 jobs, 32,715 announcements and 760,614 adoptions. Nothing was lost or wrong, and **three rules were broken**:

| Rule | Breaches |
| --- | --- |
| Live | 7 of 44 cases. The main job stalled for 17 s, when a machine died before an emptied one was back. Four returns took 14 to 120 s, 96 workers were left out for over 10 s, and one gap was 0.1 s too long |
| No sound machine is named slow | 12 of 5,392 answers, of one that shared its cores |
| No committing job is called stalled | 1 of 32,474 |

The cores were about 90% busy around several of them. They resemble known issues, but none was traced, and 0.8.0 was not run beside it. The tester's 19 trials of slow machines found
[a stalling disk](bugs/stalling-disk-keeps-its-workers.md) and [attackers who compute](bugs/computing-attackers-blame-a-machine.md). A throttled leader was once named for its disk, and left out 2.3% of the inputs, against 0.3% on 0.8.0.

## Not tried

Taking only some of a machine's workers, and warming a returning host's workers before its first step.
