# How is a slow machine told from the healthy ones that wait for it?

On 16 machines one link capped at 200 Mbit/s left a run 19% of its speed, and put healthy machines out in 7 of 22 steps. On one
computer, a machine that ran an eighth of the time left 19 to 29%. It was never silent for long enough to be evicted.

This is the design of 0.4.0 to 0.8.0. [One rule on cost](relief-by-cost.md) has replaced its signs, trials and probes. The limits on silences still hold.

## The signal

Every exchange waits for everyone, so all hosts finish each phase together and their own times say nothing.

| Option | Verdict |
| --- | --- |
| Blame whoever's frame came last in each exchange | Exact while the machine takes part, and blind once it does not. It cannot say what is slow, nor when to give the work back |
| The time of its workers' inputs | Workers can fake it. Used only together with the host's own gauges |
| `TCP_INFO`'s busy time on each connection | Sees only the sending side, and nothing on an idle link |
| Take a suspect out, and keep it out if steps get quicker | Blames healthy machines on the way |
| **Each host measures itself: late ticks, probes to peers, its cores' load and a synced write** | Chosen. No worker has a say, it works for a machine without work, and it runs in the simulator |

Only the last was built. Figures from a calm run of the headline on 16 machines of 8 cores, as the median report and the worst of 30:

| | Calm | The slow machine |
| --- | --- | --- |
| A probe's round trip | 5 to 13 ms, at worst 30 | 53 to 198 ms at 200 Mbit/s |
| With the 1 MiB probes | 25 to 42 ms | 190 to 284 ms |
| Time in which the host did not run | 0 to 4%, at worst 14 | 63 to 92% when stopped for 175 ms in 200 |
| A synced write | 1 to 4 ms, at worst 19 | 0.7 to 2.7 s at 10 MiB/s |

A round trip has two modes, inside an exchange and between exchanges. So a machine's median is held against the others' second
longest, and one slow peer cannot raise a healthy machine's median.

## What was wrong at first

- **A machine whose workers were all backed off had no time for its inputs**, since none was expected, and so looked quick. The
  simulator showed it lose its stripes and then be forgiven. Not reaching half now counts as infinitely late.
- **A long healthy past counted as probation.** On real machines a slow disk got its workers back 2 s after it had lost them. The
  simulator's faults had all begun too early to show it.
- **Evictions thrashed before the verdict.** Pings queue behind the bulk on a capped link. One step saw 10 attempts in 4.4 s, with 13
  to 16 machines. Now a machine that was evicted and still shows a sign is not let in again, and of two that cannot hear each other
  the one that seems slow goes.
- **Cores 90% busy was too much to ask.** Machines in a calm run are 16 to 48% busy, so a slower processor never gets there.
- **One large probe in a report is noisy.** When a bad report undid four good ones, a recovered link waited 20 s for a probation of 10.
  Now it undoes two.

A slow keeper that leads etcd holds up every commit, even without work. It hands the lead over itself, which took 51 ms.
Commit 9c1817b dropped that call by mistake, and with it the asking of slow keepers last. No test noticed, since only the ledger's side had one.
A search for unused names found it. The runs of 0.4.0 on real machines, the outside check among them, were made without it.
With it back, `throttled_machine` at 512 workers kept 103% of calm speed for a plain machine and 86% for a keeper, in one run.

## A shared link is not a narrow one

On a shared pool, machines that no fault had touched were named at 35 to 55 ms against 7 to 15, and one was replaced. So was a keeper, once
large probes began. A round trip measures the wait in a queue, and anything that shares the link or its cores adds to that.

| Option | Verdict |
| --- | --- |
| A higher limit for small probes | No room: a capped link starts at 53 ms |
| The peak rate in the interface's counters, which sharing can only raise | Not built. It depends on where the cap sits and on finding the interface, and an idle machine needs probes anyway |
| The time for which all hosts waited for one machine alone | Not built. A cap on one direction shows at another host, and it is blind once the machine is out |
| **Steps have slowed, and even the quickest large probe is slow** | Chosen. Sharing lets some probes through at full speed, and a cap none |

`tests/simulation/test_shared_links.py` has six machines whose probes are like the real ones. With 12 seeds for each case:

| | Before, 55f8919 | Now |
| --- | --- | --- |
| A machine whose cores are shared is named within 30 s | 12 of 12 | 0 |
| ... whose link a keeper's traffic fills half of the time | 10 of 12 | 0 |
| Beside those two, one link at 200 Mbit/s, in either direction or both: a healthy machine is named too | 19 of 36 | 0 |
| ... under 80% of the speed from 10 s on | 11 of 36 | 0; the least is 90% |
| ... until its workers are taken | 3 s to over 10 | 3.5 to 7.5 s |

On 16 real machines (cdd7913) a plain machine and a keeper at 200 Mbit/s each left over 85% of the speed within 10 s, and no other was put out.

What was wrong on the way:

- **A moving average of the calm step** took in the first slow steps, so no trial ever began. It is now the median of spells of 2 s without a hint.
- **Probes of 1 MiB** would pass a token bucket of that size at full speed, so they are 2 MiB.
- **One quick probe ended a trial.** With a cap on one direction the quickest takes only twice the others' time, and 2 to 4 of 24 seeds stayed
  under 80%. Now three acquittals in a row end it, and the bar is lower once steps take twice as long.
  Only the slowest suspect gets that bar: with it for all, a shared machine was named beside the capped one in 1 of 36 seeds.
- **A recovered keeper stayed out for over 20 s** on real machines. A healthy large probe there takes 20 to 35 ms or, during an exchange, 65 to 90, and each
  false sign undoes two reports of a probation. A named link is now judged by its quickest in 2 s. In the simulator its 16 probations took 15 to over 60 s, and now 10 to 17.
- **A link that was cleared while idle rested for 2 s**, and a shared machine took the blame meanwhile, in 1 of 72 seeds. It is now tried again under load, and none of the 72 names another.
- **Large probes held up pings.** On stripes, with all 8 links at 300 Mbit/s on one computer at a load of 200, a calm run made 105 attempts in 46 steps. With the probes on
  the bulk lane it made 16 in 39, and 13 in 40 with a least silence of 0.3 s. 55f8919 made 26 in 56. Each is one run. So full links that drop packets still evicted, [until later](bugs/full-links-evict-healthy-machines.md).
- **A trial can slow the steps itself**, on a link of 20 Mbit/s that carried next to nothing. That is left: such a link is named.

## Moving twice

With workers moving after 5 s, a machine that lost power was back at 12 s, in the middle of the replay of their parents. It took them
home and the replay began again, so they were out for 20 s. Now a restarted machine waits until they are back in, and then fetches
their parents. One that was only paused still has them, and joins at once.

## Shorter silences

A fixed 0.25 s would evict on a busy computer, where hosts stand still for that long. So the limit follows the longest recent gap
in the pings, and in the listener's own ticks, with a half-life of 10 s. It applies only between the leader and a host, who
ping each other every 50 ms.

On 16 real machines (55f8919) that still evicted one healthy keeper twice in 990 steps, for about 0.5 s each time. Its ticks were punctual, and its
probes to others took at most 24 ms, so one connection had stalled, probably for TCP's 200 ms. Now every ping says whom its sender has just
heard, and a silence under 0.5 s counts only if nobody has. That allowed a least limit of 0.2 s. In the simulator, one connection that stalls for 0.3 s
used to evict every time, and now never does. [Gaps](fault-gaps.md#on-steps-of-a-fifth-of-a-second) has what it gained.

## What real machines showed

The headline at rate 0.001, on virtual machines of 8 cores whose speed drifted by up to a factor of two. Each case is one run.

| 16 machines | An early build, 0.32 to 0.48 s a step | 0.4.0, 0.22 s a step |
| --- | --- | --- |
| A plain machine's link at 200 Mbit/s | About 80% from 10 s on | Not measured |
| A keeper's, which led etcd | About 100% from 10 s on | It was out already: see below |
| The leader's | Over 100% from 5 s on | Over 100% from 6 s on |
| Gap when a machine pauses for 2 s | 0.9 s | 1.36 s; 0.67 s for the leader's host |
| Gap when one loses power | 1.06 s | 0.67 to 0.82 s |
| Power loss every 15 s, twice | | 90% of the speed, p99 0.67 s, and only 90% of the inputs |

On one such machine with 128 workers, a throttled machine of 8 left 100 to 114% after 10 s (nine spells in five runs, with over
99.6% of honest inputs), and busy loops 59%. Two calm runs had no eviction and admitted every input: 1,867 steps of the headline on 4
machines, and 4,383 steps of 32 workers and a small model on 8 machines of one overloaded computer.

That run also named a keeper that nobody had slowed, which the trials above answer. Workers stayed out for over 30 s when three neighbours
lost power, and for 12 s while their parents left over a slow link: see [parents](parents.md#shorter-replays).

With the trials (aeb2892), [the outside check](checking-from-outside.md) repeated these faults, and other machines ran 5,000 calm steps of the headline.
Those admitted 99.98% of the inputs, with a median of 213 ms, a p99 of 390 and a longest step of 961. **One keeper was relieved for 110 steps**, and the
longest step was its return. Its hypervisor was withholding 15 to 19% of its cores. Steps took 281 ms just before, 191 without it and 250 after. So it did hold
the run up, but the target of no eviction is missed, and the sign was its large probes and not its processor.

**A lossy link was missed.** 5% loss on one machine left 46% of calm speed, and no machine was named. The quickest probe is the right measure against sharing, and
the wrong one here. The kernel's count of segments sent again [now tells the two apart](bugs/lossy-link-never-named.md). Its level on healthy links has not been measured.

## The exact signs and limits

| `part` | Sign |
| --- | --- |
| `processor` | The host runs 1.7 times less of the time than the others do: it is throttled, stopped or robbed by its hypervisor |
| `processor` | It runs 16% less of the time, and half of its inputs take 1.75 times as long |
| `processor` | Half of its inputs take 1.75 times as long, and a tenth of a step more, while its cores are 90% busy, or 2.5 times as busy as the others' |
| `link` | Steps take a quarter longer than before its small probes were late, and even its quickest large probe takes twice as long as others', plus 25 ms. Once steps take twice as long, 1.5 times and 10 ms will do |
| `link` | Steps take a quarter longer, and in four of eight reports, one of them among the last two, 1% of the packets to or from it were lost, and five times as many as the others'. Its worst partner is left out of that count, and so is a connection that is cut |
| `link` | It flaps, or drops only large packets: it was out of touch for 0.3 s three times in a minute, though its host kept running. Three more are needed for each outage that a third of the others had. Of two machines that keep losing only each other, one is named |
| `disk` | A synced write takes 4 times as long, and over a quarter of a step and 50 ms |

Late inputs alone are no sign, so attackers cannot get a machine blamed by being slow or silent. A small probe is 64 KiB each way,
ten times a second. Other jobs and a keeper's traffic delay those too, so they only start a trial: the machine and three witnesses then
send probes of 2 MiB. A shared link lets some of them through at full speed, and a narrow one none.
A host's `phases.jsonl` keeps its measurements.

The work of a recovery is no sign either. A report does not count if its machine has just sent, fetched or replayed parents, or handed its state to a host that returns. Nor does
a keeper's while a replay reads from it. The inputs of a machine that has taken over workers may take longer in proportion.

Slow probes of a machine that runs 8% less of the time than the others, as under a hypervisor that steals, are put down to its processor.

A machine that falls silent has these limits:

| Limit | Value |
| --- | --- |
| Between the leader and a host | 3 times the longest recent gap in their pings, from 0.2 to 0.5 s. It is 0.5 s while other hosts still hear the machine, and for 15 s after a host restarts |
| Between two other hosts | 0.5 s, and more on over 9 machines, where they ping each other in turns |
| To or from a host that keeps losing over 1% of its packets, as on full links | 2.5 s, in place of those two |
| Until an absent machine's workers restart on the others | 5 s, or none where the quick replay serves |

A machine that restarts after that joins once its workers are back in on the others, or 10 s after their replay, so that their parents are
replayed only once. The first two limits grow in proportion for models of over 8M parameters. Over 12M the first is at most 0.3 s for a
machine that nobody hears and whose kernel acknowledges nothing, as after a power loss.
