# Checked frames

A mistake in packing [committed a wrong model](bugs/spoilt-vector-commits.md). Where must a check lie, so that the next such mistake cannot?

| Option | Verdict |
| --- | --- |
| Rely on the lanes' tags | They cover the bytes that were sent, and those were already wrong |
| Enter the crafted vectors in the ticket's balance | It mends one caller. The stripes, the statistics and the lab's gathers have no entry either. And attackers would have signed the spoilt bytes by then |
| Unpack again at the sender | It misses a receiver whose like rows differ, and doubles the work |
| **A checksum inside everything that is packed, and one in every frame of an exchange** | Taken. No caller can forget it |

`ledger/network/parcels.py` is the only user of the packing kernels, and a test holds it to that. `Mailbox.get` is the only way out for a frame.
Inputs, parents, aggregates and states already have a digest in a signed statement or a record, and are held to that on arrival.

## The checksum

It is the balance's linear one over blocks of 8 KiB, and BLAKE3 over those sums. On one core of a Xeon with AVX-512, 4 MiB took 0.39 ms, and 0.89 ms with BLAKE3 alone.
A small frame takes 9 µs at each end. The sums depend on where the sender's arrays were cut, so a header lists those borders.
The headline's step among 16 hosts still takes four rounds and under 46 bits a value. Its time between real machines was not measured again.

## What follows a failure

| Option | Verdict |
| --- | --- |
| Fail the run, as for wrong arithmetic | One flipped bit would lose a job, though the sender still has the values |
| Crash the host | Its workers' momentum would have to be replayed |
| Ask for the frame again | A new message, and buffers that must be kept |
| **End the attempt** | Taken. A lost frame does the same, and the simulator already explores that. It cost about 0.2 s in a small job |

A mistake that repeats would loop for ever. So five such attempts on one host without a commit fail the run.
