# A step in four rounds

On 16 real machines bab8f22 took 190 to 240 ms a step, of which a host waited four fifths: in nine rounds and two trips to the leader, with 21.8 MB sent.
[many-machines](many-machines.md) has that timeline. A bit for each parameter is 0.23 MB, or about 1.1 ms there, and a small round is 7 ms.

## Rounds

| Round that went | By |
| --- | --- |
| To the leader for the preview, and its wait for the last step's record | Guessing that the last seal's workers are shown. A host with a late worker just does not send its table, so that wrong guess costs nothing |
| The moments' limits | The table carries each slice's largest scale, and the total of the scales' upper bits |
| The second table | Every host has the crafted vector, and measures it |
| The sum's limits | Where the weights lie within a factor of 8, the largest weight times the largest scale will do. It costs the weights up to 3 of their 20 bits |
| The sum | Equal inputs are one term, which the holder adds in doubles. The others' weights then depend only on which side of the radius the copies fall, so their sum goes with the moments |
| Whether to combine again | Its two figures ride with the result |

The table stays, since no unit can be chosen without it. Three ways around it were dropped on paper:

- **Units from the last aggregate.** They must suit inputs that agree closely too, which costs the main job 8 bits.
- **Units from the last step's table**, with a second sending of the slices that they did not suit. The slowest host gains nothing, since it has all tables by then.
- **Each group's own power of two.** No integer holds their total, and sums by bins double the bytes wherever groups straddle two.

## Bits

Bits for each value in step 60 of the headline with an uneven split, on 16 hosts. `tests/host/test_rounds.py` counts them.

| | bab8f22 | Now | Of that by |
| --- | --- | --- | --- |
| The honest mean | 18.6 | 8.1 | A coarser unit, and up to 1.4 by packing against the last aggregate |
| The squares | 16.2 | 8.8 | A coarser unit |
| The defense's sum | 12.6 | 7.8 | 2.5 to 4 by packing against the mean of the same workers |
| The crafted vector | 6.9 | 5.6 | 0.5 to 1.3 against the last aggregate |
| The result | 32 | 10.7 | Rounding it, and 0.9 to 5.7 against the last aggregate |

The last column is from a NumPy model of step 102, as is this: sending a run's top two or three bits by levels, as a Rice code would, saves 0.6 to 1.2 bits of
each vector. Runs of 16 would save 0.3. Packing 2M values takes 1.6 to 3.2 ms of a Zen 5 core where it took 0.9, and unpacking 0.9 to 1.2.

**The moments' units** follow how far the inputs' scales differ, which the table tells. Inputs that agree closely have equal scales, and keep the old fine units. On
real inputs a unit of two usual scales and 32 squared ones left errors of 0.2 to 0.4% in the mean and 0.2% in the deviation, where the crafted vector's own 8 bits add
0.8 to 1.5% of the deviation. The units taken are 1.2 and 60.

| Lost | Why |
| --- | --- |
| Moments about the last mean, as [designed](group-sums.md#an-attacks-moments) | Real means are 0.2 to 0.45 deviations long. Cancelling the mean's error in the squares changed the deviation's from 0.079 to 0.080% |
| Packing the squares against the squared mean | 0.3 to 0.6 bits more, since they then need a sign |
| A result that is one bit coarser | Small values then had 0.52 of their encoding's error, where a test allows half |

## Inputs that cancel

Weights have 20 bits of the largest, so the plain mean was 0.6 to 4% off where inputs 10⁵ times the others cancelled. Now each sum notes its error, and a result that is
too short for it is made again: exactly, and then with 1, 4 or 16 digits of 9 bits taken off the weights first. A digit's sum needs no rounding, and no new kernel.

## On real machines

Each cluster was for a question that one computer cannot answer, since its hosts share 32 cores and its links have no tail: what four rounds take, what the options
below gain, where large steps wait, and what lost packets and power cost the whole step. The machines were virtual, and hypervisors stole up to half of some. Options were drawn anew within one run, and the figures are trimmed
means of the step in ms, good to about 4. These runs were not verified.

| Option | 16 × 8 | 64 × 4 | Kept |
| --- | --- | --- | --- |
| Kernel threads sleep at once; spin for 0.2 ms; yield for 1 ms; for 30 ms | 140; 139; 136; 142 | | The first. It was 40 lines, and no commit has it |
| Sums leave in batches of 1M; 2M; 8M values | 140; 137; 141 | 318; 307; 339 | 2M |
| The crafted vector and the result go in one level; in two | 141; 138 | 325; 319 | Two beyond 24 machines |
| Owners, notes and checks follow the build at once; wait for the next sums | 186; 173, and on 4 × 8 200; 194 | | Waiting |
| ... until those are sent; until they are in | 182; 178, and 200; 195 | | In |
| The aggregate goes to the keepers at once; waits likewise | 176; 183, and 197; 198 | | At once |
| Sums; stripes, one run each, medians | | 342; 626 | `auto` was fitted anew |

- **The slowest host sets the pace.** The median one has its inputs after 14 to 19 ms and builds in 3, and the slowest takes 35 to 55 and 15. A machine that ran 66% of
  the time was never relieved, so that is now a sign of its own. On 4 cores the keepers' machines take three times as long for their inputs.
- **Every new conviction spoilt a guess**, although no built-in attack reads them. That was a quarter of the headline's first 130 steps, and all of a short 60M run: 3.4 s against 2.5.
- **The check of a sum cost more than the sum** with 24 inputs, since the compiler took 64-bit products. By hand both passes take 11 ms of a core, against 25.
- **At 60M** the inputs take 0.5 s and the slowest host's 0.3 more, the sums 0.85, the crafted vector 0.35, the result 0.25 and the build 0.05. The link carries only lent parents for the first 0.8 s.
- **Three iterations** add six rounds and 3.3 MB, and took 255 ms beside 144 for one.

## Not built

- **Adding in two levels.** Plain sockets [gain nothing by it](exchanges.md#one-level-or-two) at 6 MB on 64 machines, and it would unpack and pack once more.
- **Three rounds.** The holder could send the result with the crafted vector, on the same guess. But the trip to the leader for the seal, which the last round now hides, would show.
  Hosts would have to begin the next inputs before the seal, for an estimated 11 ms.
- **A crafted vector that trails**, with its hash put together from the holders' parts: an estimated 8 ms, and a tenth at 60M.
