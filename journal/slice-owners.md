# What can an owner check when pieces do not travel?

## The problem

On the sums exchange of 0.3.3 an owner ran the defense against a recording of its host's answers, the summed partial sums
among them. With corrupted sums planted, 16 of 16 owners confirmed them. A confirming signature was neither checked nor kept.
`simulate` counted every honest owner as having confirmed, and ran none. All that cost 0.45 ms of cold Python for each owner.

## Options

| Option | Catches | Cost | |
| --- | --- | --- | --- |
| All pieces to every owner | Everything | That is the stripes exchange: 580 MB a step on one computer, against 157 | Stays as the other exchange |
| The same replay, with each machine's partial sums in place of their total | The holder's adding | The whole defense in Python, 512 times a step | Not built |
| **A list of additions: where the parts, units and point lie** | The same | One native call for each iteration | Chosen |
| **All pieces for a few drawn slices** | Wrong partial sums too | 2 MB for each, sent behind the aggregate | Chosen, for 2 slices |

The list works because every rule that sums can serve ends in a chain of weighted sums, each of which starts from the last
aggregate, from the one before, or from nothing. Host and owner run the same kernel on it. The machines' parts are read from the
sockets straight into the shared memory, behind the host's own, so nothing is copied for the owners.

The slices are drawn from the basis, with no key. A worker cannot cause a fault in a host, so it gains nothing from knowing them.
A rotation would find a lasting fault sooner, within n/2 steps for sure, but would always miss one that has its period.

## Signatures

A hash of the signatures in the record would have been 32 bytes, and nothing that anyone could check. So they are stored: 35 kB a
step beside the 56 kB of the inputs' commitments, or 0.7 GB for 20,000 steps. They are one packed string, which no host has to parse.
What they sign is not stored, since `verify` gets it by recomputing the step. Checking them takes about 40 ms of processor time a
step on Zen 5, on the native threads.

## What it does not catch

An owner that is silent or lies leaves its slice to the host alone in that step, and a drawn slice unaudited. The weights are
given to the owners, so a fault in a distance is caught only by `verify`.

A referee that sides with the owner ends the run. Trying the step again would hide a machine that computes wrongly, in a testbed
whose results must be exact.

## What an owner gets

| | An owner gets | So it catches |
| --- | --- | --- |
| `stripes`, and `simulate` | Everyone's pieces of its slice | Any fault in its host's combining of that slice |
| `sums` | Each machine's partial sums of its slice, for each iteration. Beyond 16 it starts afresh, from its host's point | Any fault in its host's adding of them |
| `sums`, for `audit.slices` slices drawn in each step | Everyone's pieces | Also a wrong partial sum that the hosts' own check has missed |

Owners take the distances, the weights and each machine's partial sums on their hosts' word. So the hosts check those before a step commits, and
before the lab's vector is sent. A host takes fingerprints of each 8-bit input as it arrives, under random keys, and a sum must have the weighted
sum of its inputs' fingerprints. 64-bit checksums tie what each host contributed to what the slice's holder used. An error in any number of a sum's
values passes with a chance below 2⁻³⁰. A difference fails the run, names the slice, and convicts nobody.
