# Does every machine come back, and are the job's logs right?

[The fifth check](fault-checks-fifth.md) was repeated on 3dffc02, which [passes over a slow keeper](returning.md#a-slow-keeper) and keeps
[resumes and elections in the ledger](job-logs.md). The job and the 16 machines of 8 cores were the same. Whoever ran it wrote neither the
system nor the checker, and added faults of the leader, a slow machine and two power losses of all machines to a seeded deck. Two machines that were
losing 15 to 19% to other tenants were replaced beforehand. Each run was made once. **All seven rules held in each.**

| | Beside a slow keeper | Sums | Stripes |
| --- | --- | --- | --- |
| Minutes, faults, steps | 4.4, 7, 815 | 35.2, 81, 4,337 | 11.0, 29, 987 |
| Median calm step | 0.40 s | 0.43 s | 0.68 s |
| Steps around faults that `verify` matches | All 31 | All 350 | All 122 |
| A minority's fault: longest gap, median and worst | 1.19, 1.93 s | 1.05, 3.20 s | 1.55, 2.26 s |
| ... over 1.5 s | **1 of 7** | **5 of 72** | **15 of 26** |
| From the fault to the first commit without its victim | 1.06, 1.61 s | 0.92, 1.94 s | 1.15, 1.58 s |
| ... over 1.5 s | **1** | **1** | **2** |
| Until the machine itself is back | 2.9, 7.6 s | 2.7, 9.3 s | 2.8, 9.8 s |

Commits resumed 11.1 to 13.0 s after all machines restarted, once from a step that stores inputs. A partition without a quorum was named in
0.9 to 2.4 s. An absent machine's workers moved after 61.3 s, and a keeper's copies were whole again in 23 to 52 s. No aggregate was further from
the honest one than 0.26 of its bound. The events have all 45 epochs and one `starting`, and only step 1 lacks a `step_s`.

The machines were quieter than in the fifth check, so the fewer long gaps are no gain of the code.

## Misses

| Gap | Cause |
| --- | --- |
| 1.93 s beside a slow keeper | Its machine's whole link was capped, so every step took 1.1 s |
| Sums, 1.50 to 2.17 s | Steps redone while a machine was held slow and each took 0.9 s |
| Sums, 3.20 s, and 2.05 s at the return | The leader was cut off in a step that stores inputs. Its own were stored when it came back |
| Sums, 1.55 s | The leader lost power while another machine was losing 41% to other tenants |
| Stripes, all 15 | The lost part of a step, 0.3 to 0.7 s to notice, and a step of 0.7 s again. In six, some machine was losing 24 to 40% |

In one of the 15 the leader evicted a machine that had lost power, admitted it again for 0.13 s, and evicted it for good, which cost 0.37 s. Its
last pings seem to have reached the hosts at different times. That is not confirmed.

On an earlier candidate, d0ef703, an emptied keeper was back only after **10.9 s**, of which starting its workers took 4.6 s.

A power loss leaves up to 4 kB of zeros in `host.log`, `keeper.log` and `etcd.log`, which are not synced. No result rests on them.
The stripes run reached no step that stores inputs. Full disks and protocol attacks were left to the simulator and the tests.

## The checker

It now [follows each machine's own return](counting-returns.md).
It gave no shorter return than the old on these records, and agreed within 0.45 s with times taken from the ledger. It errs
on the strict side for a machine that is slow for over a minute without leaving, and prints `NOT SEEN BACK`.
