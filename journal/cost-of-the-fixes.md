# What the fixes of 0.5.0 cost

`turncoat bench --set steps=100`, in turns with 0.4.0 (6943bba) on an idle machine with 32 AMD EPYC cores. Steps a second:

| Code | It | 0.4.0 beside it | Processor time |
| --- | --- | --- | --- |
| With the unbiased grid | 4.49, 4.70, 4.65 | 4.65, 4.99, 5.18 | 18% more |
| The same, with 3 iterations | 3.31, 3.40, 3.37 | 3.60, 3.87, 3.87 | |
| Also with the check of hosts' sums and distances (323d14c) | 3.56, 3.66, 3.73 | 4.21, 4.91, 5.02 | 11.4 ms an input against 7.9 |

The last row's median step is 270 ms against 201. Crafting takes 62 ms for 34, and combining 83 for 43, all of it in the hosts. Memory is
9.9 GiB for 9.4. Disk and the bytes between hosts are the same, and every input was admitted.

A model or loss plug-in now costs twice its gradients, which this job does not have.

## The fixes after 0.6.0

738583c9 against f0826396, in turns, on 32 cores of an AMD EPYC with other tenants. The first two rows are 120 steps of examples/main.toml with seed 7. The last has
64 workers, 60 steps and two convolutions. All honest inputs were admitted. The runs were not verified, and none packed its frames.

| Case | Steps a second before | After | p99 before, ms | After |
| --- | --- | --- | --- | --- |
| One host | 4.77, 5.61, 5.61 | 5.66, 5.24, 5.13 | 1,185, 286, 233 | 221, 242, 271 |
| `--machines 4` | 5.03, 5.03, 5.24 | 4.79, 4.75, 4.52 | 226, 234, 221 | 251, 253, 257 |
| A model plug-in | 16.75, 14.99, 15.92 | 15.72, 15.34, 14.01 | 92, 107, 87 | 90, 98, 106 |

Only the second row's loss, 6%, lies outside the spread. The fixes were not timed one by one.

The same against 0eed2147, which also has the snapshot of files and the tighter sandbox. Its plug-in has 3x3 convolutions of 16 and 32 channels, each with ReLU and pooling, and a linear layer.

| Case | Steps a second before | After | p99 before, ms | After |
| --- | --- | --- | --- | --- |
| One host | 5.68, 5.93, 5.95 | 5.51, 5.65, 5.70 | 229, 215, 207 | 239, 230, 223 |
| `--machines 4` | 5.24, 5.24, 5.27 | 4.73, 4.99, 5.03 | 223, 222, 216 | 246, 234, 238 |
| A model plug-in | 17.73, 17.76, 17.27 | 16.07, 15.20, 16.73 | 91, 78, 83 | 85, 102, 89 |

The medians lose 5%, 5% and 9%. In the first row bare PyTorch was 4% slower too, so that loss may be noise. The plug-in's run takes 2.19 GB for 1.82.

### The release, 0.7.0

`python bench/steps.py default four --steps 120 --seed 7`, in turns on 738583c9 and 6a016854, on that kind of machine. All honest inputs were admitted, and the first 12 steps of each run verified.

| Case | Steps a second in 0.6.0 | In 0.7.0 | p99 in 0.6.0, ms | In 0.7.0 |
| --- | --- | --- | --- | --- |
| One host | 4.05, 5.50, 5.82 | 5.27, 5.78, 5.94 | 343, 228, 207 | 240, 213, 214 |
| `--machines 4` | 4.44, 5.42, 5.36 | 4.49, 4.84, 5.23 | 271, 211, 206 | 259, 230, 214 |

The cores waited 216 s for their host in the first turn of 0.6.0, and 22 s in that of 0.7.0. In the other two turns one host loses nothing, and four lose 11% and 2%. Plug-ins were not timed again.

| Format or protocol | Change |
| --- | --- |
| Stored runs and queues | Format 1, with new optional fields and files, such as probes, `reading.json`, and the dates, links and variables of frozen files. Each fix that changes bits is a flaw |
| Frames between machines | A checksum from before packing. `AtWork` and `Arrived` have one more field, and a leader's pings tell how long it stood still. All nodes must upgrade together |
| Submissions | They carry the author's trials and variables, so clients and nodes of the two releases refuse each other |
| Hosts and scorers | Exit codes 94 and 95 are new |

## 0.9.0

`bench/steps.py default --steps 200` on 32 virtual AMD cores, in turns, each with its own seed. Every run admitted all honest inputs and verified.

| Steps a second, and in brackets the seconds that the cores waited for their host | 0.8.0 | d05ee7f9 |
| --- | --- | --- |
| A quiet computer | 6.38 (42), 7.02 (15), 7.33 (1), 7.33 (2) | 6.99 (9), 7.07 (5), 7.33 (6), 7.45 (2) |
| A disturbed one, before that | 6.44 (87), 4.81 (307), 4.75 (298) | 3.85 (733), 3.79 (617), 5.37 (146) |

So the fixes cost the main job nothing that shows. Its memory is 10.1 GiB on both sides.
