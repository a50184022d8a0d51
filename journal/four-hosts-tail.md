# Why did commits come unevenly with four hosts on one computer?

On 32 cores the main job with `--machines 4` had a p99 step of 264 to 306 ms, where 0.7.0 had 212 to 218. The target was 215, with the mean no worse.

## What a trace showed

**The steps were even, and only their commits were not.** From one state to the next took 170 ms, with a p99 of about 200. Only 1 to 3% of the steps could not ask early.
A step's checks end about 145 ms after its state, which is within the next step's series. There [the loops stood by](right-of-way.md), so each hop of the commit waited.
If the keepers still got the step while the cores were idle, they took 8 to 10 ms. If the next inputs had begun, they took about 60. A late commit after an early one made the long gap.

| Median ms since the step's state | Seal | Last report | Proposal | Stored | Adopted |
| --- | --- | --- | --- | --- | --- |
| As 0.8.0 | 40 | 145 | 167 | 194 | 260 |
| The loop goes on until the step is stored | 43 | 140 | 147 | 154 | 187 |

So one of several hosts now does not stand by while a step that it has built lacks its record or its keepers' answers. A lone host is as before.
That lengthens the series by about 5 ms. Hosts that share all cores win them back by waking twice as many workers, which brings the last input 7 ms sooner.

## Each change by itself

Variants took turns of 12 to 20 steps within six runs, in random order, on 32 virtual Zen 3 cores. A cell has about 280 steps, and a mean is good to about 3 ms.
Compare only within a column. Other tenants took much processor time from A and B. All runs admitted every honest input, and none was verified.

| Mean step and p99, ms | A | B | C | D |
| --- | --- | --- | --- | --- |
| As 0.8.0 | 179, 322 | 210, 400 | 174, 293 | 170, 280 |
| The loop goes on until the step is stored | | | | 176, 226 |
| **... and 2.5 workers awake for each core** (chosen) | | | | 171, 235 |
| ... and also checks before the seal, as on a lone host | | | | 171, 229 |
| Until it is stored, and checks before the seal | | | 176, 207 | |
| Checks before the seal alone | | | 173, 309 | |
| The loop goes on only until the proposal | | | 177, 224 | |
| ... and checks before the seal, with 1, 1.25 or 2.5 awake | | | 177, 221; 176, 232; 173, 253 | |
| No early requests | 191, 313 | | | |
| Room for two steps; for three | 176, 342; 180, 349 | | | |
| Room for two, and no right of way | 188, 270 | | | |
| ... and held workers not held back | 184, 348 | | | |
| ... and turns of 0.3 ms for the hosts' threads | 179, 351 | | | |
| ... and the loop goes on until the commit | | 211, 312 | | |
| ... and checks before the seal; with a spared core for each host too | | 196, 386; 206, 365 | | |

In the one quiet run of A, the first row had 166 and 257, no early requests 171 and 206, room for two 157 and 262, and no right of way 168 and 202.

**The wrong guess was the room,** which had helped one host. It does not shorten this tail, so the room and the memory stay. Checks before the seal gained at most 1 ms of the mean,
and their best p99 did not repeat with more workers awake, so they were left out.

## Against 0.8.0

`bench/steps.py four default --steps 200`, in turns, on new seeds. **Only the third turn was quiet:** the cores waited 1,439, 782 and 2 s for their host under 0.8.0, and 762, 381 and 0 s after the change.
Every run with a figure admitted all honest inputs, and its chain and at least its first 12 steps verified. Two of 0.8.0's were cut off by the limit set for a turn.

| Steps a second, and p99 in ms | 0.8.0 | After |
| --- | --- | --- |
| Four hosts | 3.40, 530; 3.82, 450; **5.85, 260** | 4.10, 376; 4.75, 256; **5.89, 202** |
| One host | none; none; **7.30, 221** | 4.73, 375; 5.12, 337; **7.57, 190** |

## What is left

The one quiet turn met the target, but four quiet runs of D had 204 to 219 over 50 steps each, and all six together 235. So the p99 is about 215, and not safely under it.
In C, 29% of the snapshot steps took over 215 ms, and about 7% of the others. A collection of garbage takes a host 11 ms, and one in a hundred about 56. Neither was changed.
Nothing was timed on fewer cores, or with other defenses.
