# Do the promises hold on the final code, and with the stripes exchange?

[The third check](fault-checks-third.md) was repeated on 2b5f5af, which [returns a keeper's machine sooner](returning.md). A shorter run
used the stripes exchange. Each ran once. Whoever ran them wrote neither the system nor the checker, and changed no rule or limit.

**All seven rules hold in both runs, and `verify` matches every step around a fault. The 1.5 s for resuming commits was missed
often, mostly where a calm step took three times as long as last time. The 10 s for a return was missed once, by 0.2 s.**

## What differs from the third check

The promises, the job, the number and size of the machines and the way of dealing are the same. The deck's seed was 5.
docs/cluster.md and docs/keepers.md now promise four more things:

| Promise | Evidence |
| --- | --- |
| A returning node gets a job's files from several nodes | Only its effect: the times to come back with an empty disk |
| A keeper that is far behind lets its host go first, and still restores its copies | The same, and `turncoat keepers` about every 4 s |
| A start's parts are logged with their times | The causes below come from those lines |
| A replaced keeper's old node exits | Not checked |

- One pause of all machines, for 13 s, was added to measure the floor in the middle of the first run. It counts as disabling.
- Calms were 11 to 25 s, and five were longer, up to 100 s. The old disks were copies 5 to 11 minutes old.
- The second run added `exchange.path=stripes`, `steps=2000` and `storage.inputs_every=400`, so that one step stored inputs.
  It began the deck again, on the same machines with empty disks.

The clocks lay within 14 ms of the clients' at first, from −23 to +112 ms after the first run, and from −29 to +157 ms after the second.

**The machines' speed varied twofold.** While the steps were slow, one machine lost up to half of its processor time to other tenants,
by the steal time in `/proc/stat`. In the second run two lost 43% and 34%, until their first power loss.

| | Before the first run | After 30 minutes of it | Between the runs | After the second |
| --- | --- | --- | --- | --- |
| Floor for the sums' 36 MB (last time 76 to 140 ms) | 160 ms | 245 ms | 300 ms | 150 ms |
| Floor for the stripes' 60 MB (last time 129 to 198 ms) | 205 to 245 ms | | 470 ms | 270 ms |

The median calm step with sums was 0.34 s before the faults. In blocks of two minutes it was 0.33 to 0.51 s for 26 minutes, and then
0.51 to 0.89 s. With stripes it was 1.26 s before the faults, and fell to 0.64 s by their end.

## Result

| | Sums | Stripes |
| --- | --- | --- |
| Minutes of faults, faults, steps | 40.6, 90, 4,954 | 12.9, 32, 738 |
| Partitions; of which one-way, with too few machines on each side | 35; 15, 5 | 13; 5, 2 |
| Pauses of one machine, of all | 17, 1 | 6, 0 |
| Power losses of one machine, of all | 35, 2 | 12, 1 |
| Disks replaced after those: keepers' empty and old, others' empty and old | 4, 2, 6, 1 | 1, 1, 3, 0 |
| Announcements, adoptions | 162,985; 5.91 million | 36,935; 0.56 million |
| Small jobs; all finished afterwards | 112 | 37 |
| The seven rules | **hold** | **hold** |
| Nodes asked for the history; all gave the same | 4 | 4 |
| Convicted | the 128 attackers, by step 56 | the same, by step 69 |
| Median and p99 gap between commits | 0.42 s, 1.35 s | 1.08 s, 2.99 s |
| Steps that `verify` recomputed; all match | 345, at most 25% of their bound | 120, at most 23% |
| Largest distance in `metrics.jsonl` | 26% of its bound | 25% |
| Tracebacks in the logs of nodes, keepers and hosts | none | none |

### Recovery

Seconds, as median and worst, measured as last time.

| Fault | Sums: faults | Gap | Back | Stripes: faults | Gap | Back |
| --- | --- | --- | --- | --- | --- | --- |
| A pause | 17 | 1.14, **2.00** | 1.5, 3.5 | 6 | **2.24, 3.92** | 2.1, 4.8 |
| A partition of one or four machines | 14 | 1.21, **2.71** | 2.2, 3.7 | 6 | **2.57, 2.90** | 4.1, 5.0 |
| A one-way partition | 15 | 1.22, **2.20** | 2.1, 3.2 | 5 | **2.54, 3.08** | 3.1, 3.6 |
| A power loss | 20 | 1.14, **4.40** | 5.9, 7.4 | 7 | **2.36, 3.36** | 7.0, 8.8 |
| ... and a replaced disk | 13 | 1.02, **2.07** | 6.9, 8.6 | 4 | **2.12, 2.49** | 8.6, **10.2** |
| ... for 80 s; all inputs again after 61.0 s | 1 | 1.03 | | | | |
| A minority's fault in a step that stores inputs | 2 | **2.47, 3.11** | 2.9, 4.5 | 1 | **5.50** | 7.3 |
| Of all those, the leader's machine | 21 | 1.30, **4.40** | 2.2, 6.3 | 6 | **2.94, 5.50** | 6.0, 8.8 |

| A keeper returns with an empty disk, at step | 757 | 2,006 | 3,571 | 4,302 | Stripes, 225 |
| --- | --- | --- | --- | --- | --- |
| Its workers are back, s (12.9 last time, at step 4,340) | 8.2 | 7.2 | 6.9 | 8.6 | **10.2** |
| Its copies are restored, s | 38 | 65 | 86 | 104 | 32 |

After a partition with too few machines healed, the first commit took 0.9 to 1.9 s, and with stripes 2.5 and 3.3 s. After all machines
started again it took 8.3 s, and with stripes 9.6 s. In a step that stores inputs it took 13.7 s: 9.7 s until a host led, and 4.0 s for the step.

## Misses

1. **With sums, 19 of 80 faults of a minority missed the 1.5 s**, leaving out the steps that store inputs. Where a calm step took 0.6 s or more,
   16 of 21 missed, with 1.52 to 2.71 s. That is a calm step and 0.95 s more, in the median. Where it took less, a fault cost 0.64 s more,
   and 3 of 59 missed:
   - 4.40 s. A keeper lost power 12 s after another had started on an old disk. That one still showed `catching up`, and acknowledges no
     step before it has the checkpoint, so no majority could store one. The run showed as stalled after 3.0 s.
   - 1.80 s. A keeper lost power while another restored its copies. A second later both survivors logged that etcd had no quorum.
     That fits an election, which the logs do not confirm.
   - 1.502 s, when the leader could hear nobody.
2. **With stripes, 27 of 28 missed it**, with 1.74 to 3.92 s. A calm step alone took 1.03 s, and a fault 1.26 s more, in the median. Seven
   steps far from any fault took over 1.5 s too. In the worst case the leader was paused. Another led after 0.5 s and then needed 3.1 s
   for the step. The logs time only a start, so they do not say where that went. Whether stripes meet the target on fast machines is unknown.
3. **The three faults of a minority in a step that stores inputs took 2.5, 3.1 and 5.5 s.** [Such a step](storing-inputs.md) is over 1.5 s by itself.
4. **With stripes, an emptied keeper's workers were back after 10.2 s.** Its node began after 0.4 s and read the queue after 1.6 s. The job's
   files took 1.8 s, and PyTorch was loaded after 7.2 s. The host had caught up by then, and was admitted after 8.0 s. The first step with its
   workers took 2.5 s, where calm ones took 1.2 s.

## Not checked

All that the third check left out, except the stripes exchange. No undisturbed step stored inputs. The slow steps came late in the first
run, so it says nothing about ageing.

## Stripes on one computer, afterwards

To tell the code from the slow machines, `bench/faults.py lost_machine` ran with stripes on 8 local machines, three times on each commit,
in turns. A calm step took 0.46 to 0.54 s. On 2b5f5af the 12 faults cost 0.64 to 1.10 s. On 0.3.0 ten cost 0.67 to 1.17 s, and two
missed, with 1.54 and 1.79 s. Those were in the one run whose cores waited 77 s for the hypervisor, where the others' waited 3 to 6 s.
