# Replay and verify

Inputs are logged by their commitments, so checking a step means computing its inputs again. Under worker momentum
those depend on every step since inputs were last stored, and old aggregates are thinned.

## Plan backwards, then go forwards once

| Option | Cost |
| --- | --- |
| Replay the whole run | 20,000 full steps to check one |
| For each named step, replay from the stored inputs before it | Up to 4,000 full steps for each, and as many for each conviction |
| Walk back through the records collecting what is needed, then do that once (chosen) | The union of the needs |

Only the third was built. It needs three rules: an input needs the model and its parent; a crafted input needs all
that the lab had seen; a thinned aggregate needs all its inputs. The same planner gives `verify` its steps and
proofs, `simulate` its resume, a host its lost parents, and a notebook any model. One worker's parent costs one
gradient a step while the aggregates are there, and all of them where they are thinned.

What stays dear: convictions spread over a long thinned run need most of it replayed, since each needs a model
and a parent.

The default sample is chosen by cost. Steps on the way to the last are free, and a step just after stored inputs
costs one.

## Scores side by side

A short run is scored every few steps, and the replay waited for the one process that repeated those scores. Now, once a score has proved slow, up to a quarter of the cores make them.
A run with a metric plug-in or a GPU keeps to one. Seconds to verify steps 1 to 12 of 30, in the [same turns](packed-pieces.md#on-one-computer), with the release's other changes:

| Defense | 0.7.0 | 0baaee22 |
| --- | --- | --- |
| The median | 17.7, 18.0, 18.6 | 10.2, 11.7, 10.5 |
| The trimmed mean | 21.1, 16.7, 18.1 | 17.7, 13.9, 10.4 |
| Krum | 21.3, 20.0, 19.7 | 21.8, 21.1, 14.8 |

The aim of 4 s for one step is **missed**. Every conviction is proved again, whichever step is named. An attacker's parent is the last crafted vector, which needs every honest
input before it. So naming step 1 of the main job's first 30 replays 29 steps. Proving only the named steps' convictions would be a weaker check, and is not built.

## Every signature is checked

The signatures are 90% of the chain check: 48 ms of processor time for a record of 512 inputs, on a loaded
machine. That makes 20,000 records 16 core-minutes. Sampling them would have been quicker, but one sequential pass
for the standings costs under 1 ms a record, after which runs of steps are independent, so all cores check them all.

## Hashes are not enough

Flipping bytes only tests the hashes. The tests also forge records with every worker's key at hand and every hash
made to agree: a framed sender, a framed owner, a dropped input, a chosen draw, another aggregate, another norm.
The first version had no check that a false input drawn for an audit was in fact convicted, so a record with its
convictions removed would have passed. Named steps now repeat those audits.

One random bit flip or removal in each kind of file of a real cluster's folder (105 edits) showed what the first
version missed: each machine keeps its own copy of the bundle, and none of those was checked. They are now. Removing
`summary.json` passed too, since a crashed run has none. That now fails if `status.json` says that the run finished,
and otherwise `verify` says that it had no summary to check.

## Files first, code second

The bundle holds code, so its hashes are checked before any of it runs. The checks without gradients also come
before the probe. Otherwise a tampered run on another processor would read as "cannot reproduce here".

## When the inputs do not fit

A replay holds two inputs of each worker: 33 GiB for 8,192 workers of the main job, and 62 GB for 512 workers of 60M parameters.

| Option | Cost |
| --- | --- |
| One batch of workers at a time through all the steps, for each sum (0.8.0) | No disk, and two to six gradients for each input while the aggregates are stored. Each thinned aggregate begins again at step 1, so a finished run is [quadratic](bugs/verify-by-groups-is-quadratic.md). Only for weighted means |
| The same, with the momenta in a file between stages | Linear, but still seven gradients for each input, and the file besides. Judged on paper |
| Storing each conviction's model and momentum | 300 MB for each step with a conviction at 60M parameters, and no help for a named step. Judged on paper |
| All inputs in a file | Twice the disk that is needed, and the kernel writes out even what would have fitted |
| **An input over its momentum, and only the rest in a file** (chosen) | One gradient for each input. It works for every defense and attack, since the plain replay runs unchanged |

No replay can do without that room where the aggregates are thinned: the next model needs every input, and the next input its momentum.

An honest input that the record admits is the last use of its momentum, since proofs come first. Attackers keep two slots, which their audits read, and so does a worker whose
momentum was reset in that step. Honest workers have the first slots, so memory holds those that are in use, and the file takes disk only where it is written.

The kernels go slice by slice, which takes a few pages from each input in turn. Distances and integer sums are therefore made by groups of workers, with the same bits, so that the file is read in order.
Order statistics and distances between pairs need all inputs of a slice, and leave the paging to the kernel.

One run on 8 cores, on d05ee7f9: 12 steps of the main job with 11.8M parameters verified in 37 s with enough memory, and in 171 s while another process took all but about 5 GiB.
That process may not have reached its size by the start. 60M parameters have not been tried, nor thousands of workers with a real lack of memory.

The time that is left is told from the pace so far, by the inputs that the plan still holds. Timing a gradient beforehand would miss the defense and the disk.

## What the main job's seconds go to

In the same sitting, on a run of 50 steps, one step took 13.9 s and all 50 took 17.1, while the machine's processors waited for others. **The aims of 4 and 8 s are missed.** From a profile of each:

| Seconds | Step 1, which replays the 33 with convictions | All 50 |
| --- | --- | --- |
| Importing PyTorch | 1.9 | 1.9 |
| Honest inputs | 4.2 | 4.5 |
| Crafting and the defense | 2.3 | 2.7 |
| The honest-only aggregate | | 1.4 |
| Owners' signatures, then on one core, and now in the pool | | 2.4 |
| All | 11.9 | 16.3 |

Half as many steps again cost the inputs only 0.3 s, so most of their time is probably the first touch of 1.6 GB of shared memory. That could overlap the import, or be halved by writing an input over its parent. Neither was built.
