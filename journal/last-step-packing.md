# What can the rounds between computers be spared?

[A host computes for longer between the rounds than its frames travel](where-the-time-goes.md), so both bytes and passes count. All of this keeps the bits.

## Bytes

With momentum, a host's sums are near those that it sent the same holder a step ago. So the honest mean, the squares and the crafted vector are now packed as differences from those.
For the main job at step 20 on 16 hosts, with a Dirichlet split, all rounds take **30.9 bits a parameter in place of 39.1**. On real machines a host sent 9.3 MB a step in place of 11.2,
with its lent parents. A host keeps one more block of sums, 16 bytes a parameter.

| How both ends know what the other has | |
| --- | --- |
| Each frame names the ticket that it is packed against | The sender must still learn what the receiver has, and keep several |
| **The table carries a name for what each host has kept** | It is used only if all names are equal. A new attempt begins without |

A parcel's checksum is made before packing, so kept values that have gone wrong end the attempt, and the next does not use them.
Fits of several vectors would save 2.5 bits more, and Rice codes 1. Neither was built: frames travel for a tenth of a step.

## Passes

In a profile of one of 16 hosts, checksums took 117 of the 315 ms between its inputs and the next state, on the step's own thread. Each parcel's sets were copied apart, cut into blocks and summed
in calls too small to spread. Now one call sums all rows of a batch where they lie. That takes 38 ms, and the step makes 11,000 calls in place of 26,000.
Leaving out a frame's own checksum where it holds a parcel would save half of the rest, but then a flipped bit that changes no value would pass unseen.

On real machines that were not robbed, both changes took a host's computing between the rounds from about 43 ms to 35. Whole steps differed more than that from run to run.

## Not done

| | Why |
| --- | --- |
| Spreading the copies of momentum over all 50 steps | The 13 steps that copy took 304 ms, and the others 291. That is 1% of a run, and hosts would have to keep 33 more models |
| Sparing the leader and the keepers | On 16 machines the leader was the last to send in 2 to 7% of the rounds, which is its share |
