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

## By groups

A replay holds two inputs of each worker: 33 GiB for 8,192 workers of the main job, and 130 for 32,768.

| Option | Cost for a step of 16,384 workers |
| --- | --- |
| The inputs in a file | 24 GB written, and read again for each sum, slice by slice. It needs that much disk |
| One step at a time, recomputing each group's chain for each sum | Quadratic in the steps |
| One batch of workers at a time through all the steps, for each sum (chosen) | Two gradients for each worker, or six in a named step |

The models are stored, so an honest worker's chain needs nobody else's. The defense and the attack run unchanged on `AskedPieces`, which ends them at their first
question without an answer. A pass answers the open questions of all steps at once, and they run again. Sums of groups are integers, so the bits are the same.
A thinned aggregate ends such a stage, so replaying many of those by groups is quadratic. Other defenses need all pieces of a slice together, and still need the memory.

Alone on 32 cores, on bec13aac, told that 14 GiB were free: steps 1 and 2 of 3, with 16,384 workers of the main job, verified in 52 s and took 3.0 GiB. Each further step that shares the passes holds 64 MB or more, up to 3 GiB.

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
