# Where a step's time goes

The job is `examples/headline.toml` on one computer with 32 virtual cores and four local machines. "Quiet" means
a computer that ran nothing else; "busy" is one with a load average near 100, where only ratios mean anything.
[docs/figures.md](../docs/figures.md) has the current figures.

## The first working version

The tag `first-working` is commit e08aca7. Quiet, three runs: median steps of 478, 538 and 514 ms, which is 2.03, 1.86
and 2.02 steps a second, against 223 to 289 ms for bare gradients. The first commit came after 11 to 14 s, memory was
10.6 GB, and all inputs were admitted. It already had the sums exchange, the native `nn.Linear` kernels, and the commit
overlapped with the next gradients.

The guess before measuring was 150 ms. That added up the processor time, and the processor time was about right: 5.7
core-seconds a step, or 180 ms of the whole computer. But the cores were busy only 37% of the time.

## What helped

| Change | How it showed | Effect |
| --- | --- | --- |
| Workers in the scheduler's idle class | Host threads woke late. In a sampled profile a 60 µs signature check took as long as a 700 µs hash, all of it waiting for the GIL behind a descheduled holder | Not separable from noise later on (see below) |
| Fewer turns at the GIL: a small frame is written by its sender and read in one call; small kernels stay on their thread; small totals take one exchange instead of a chain through all hosts | A frame cost about 12 hand-overs between threads, and a step has 11 exchanges | Busy: 443 to 314 ms |
| The next step waits briefly for owners | A timeline showed the last owner answering only when the next gradients ended, 130 ms after it was asked. So the commit came after them, and held up the preview | Record made 50 to 90 ms earlier |
| The preview starts once the record is made, not once it is committed | The same timeline | Takes the keepers' 35 to 85 ms off the critical path |
| Scales travel during the first pass | 11 ms waiting in the first exchange | One exchange fewer on the path |
| Four checking threads a host instead of eight, and Python's own switch interval instead of 0.5 ms | The trial below | About 5% |

The first five together, quiet and alternating with `first-working`: 336, 351 and 358 ms against 434 and 445 ms (its
third run hung at the start). On 16 real machines they took the step from 512 to 322 ms.

## What did not

Median step in ms, quiet, three rounds. The second round was disturbed by other tenants of the hardware.

| Variant | 1 | 2 | 3 |
| --- | --- | --- | --- |
| As it was | 340 | 401 | 354 |
| Workers at nice 19 with 20 ms time slices, instead of the idle class | 339 | 536 | 354 |
| Kernel threads pinned to cores | 348 | 542 | 353 |
| Referees in the idle class too | 342 | 434 | 345 |
| **Four checking threads and the default switch interval** | 309 | 344 | 339 |

Eight local machines instead of four halve each host's Python, and gained nothing (380 against 352 ms, busy). So one
host's GIL is no longer the limit, and checking inputs in separate processes, which was the next plan, was not built.

## After 0.1.0: memory and hand-overs

0.1.0 took 1.74 to 1.83 times its bare gradients. This part was measured on 32 Zen 5 virtual cores, mostly on 24 of them
while the other 8 were busy, so single figures are good to about 10%. Every variant gave the same model hash.

A timeline of one host, and samples of all cores folded over the step, showed three limits:

- **Memory.** Reading 768 MB takes 7 to 9 ms however it is done, about 100 GB/s. By a count of its passes a step moves
  some 12 GB, of which 4.6 GB are the model. So a pass can only be avoided, not tuned.
- **Hand-overs of the GIL**, at 0.2 to 0.5 ms each. NumPy lets go of it for any array of over 500 values, the next
  thread wakes on a halted virtual core, and the cores lie on several chiplets (163 ns apart, against 30 ns within one).
  One `np.array` of 128 rows took 11 ms this way.
- **Idle cores**: 28% of the time, in the barriers and at both ends of the gradients.

| Change | Effect |
| --- | --- |
| An attacker who sends the crafted vector unchanged signs its digest, and the host keeps one copy | Extension 27 to 9 ms, and a quarter less to read in each pass. Attackers who differ gain nothing |
| Distances from the start are measured inside the lab's pass, and travel with the scales | Combine 52 to 42 ms, craft 30 to 33 |
| Huge pages for inputs, outboxes and states | A worker's input 3.1 to 2.8 ms. Asked for lazily they cost one step of 1.1 s, so a host now prepares them at its start |
| Rows are added in pairs with `pmaddwd`, after a pairing that needs no shuffle | With AVX2, moments 12.9 to 7.7 ms and sums 9.8 to 6.4. With AVX-512 memory was the limit already |
| The next gradients start at once, 1.5 for each core, until the owners have answered | About 20 ms of half-idle cores less |
| Workers and referees at nice 19 | See below |
| Small arrays take the control lane, not the one behind lent parents. An owner's signature is checked only if it is evidence | Not separable from noise. Most owners are heard 10 ms sooner |

Together, on all 32 cores and nearly quiet: 197 ms against 236 ms.

### What lost

- **Measuring each input's distances as it arrives** (commit 72b0676). The guess was that it would be nearly free, with
  the input still in cache. But the rounded start is twice an input's size and is not in cache, so a check went from 1.05
  to 1.8 ms. The send phase grew by 14 ms and the combine shrank by 11.
- **Each local machine on its own cores**, so that a chiplet's cache holds one model instead of four: 265 against 249 ms.
  Virtual cores with neighbouring numbers are not neighbours.
- **No wait for owners at all.** The scheduler does not serve in order. The last owner answered 120 ms after it was
  asked, and the commit held up the next seal.
- **Pacing all of the gradients**, to shorten their tail: 204 to 232 ms against 206 to 243. It would also let silent
  workers hold the places of honest ones.
- **The idle class**, which the first round chose. With pacing, single owners starved in it for 50 to 100 ms. Four pairs
  of runs gave a mean step of 234, 206, 243 and 206 ms in the idle class, and 199, 200, 215 and 202 at nice 19.
- On a quiet Zen 3, three runs each, none of these left the noise: starting the audits 6 ms late (331, 287 and 322 ms,
  against 354, 292 and 329), going on when half of the owners had answered, 1 MB chunks with a short switch interval,
  and evaluation in the idle class (tried on Zen 5).

## What was left in 0.2.0

[The order of the work](step-order.md) has changed since, and the pacing and nice 19 are gone.

One host's timeline in ms from the seal, on a step of about 200 ms:

| From | To | What | What it needs at least |
| --- | --- | --- | --- |
| 0 | 23 | Two small exchanges and the weights, while the audits take the GIL | 5 |
| 23 | 42 | The weighted sum and its exchange | 11 |
| 42 | 56 | The aggregate is shared, applied and hashed, while owners sign | 9 |
| 56 | 154 | 384 gradients, each hashed twice and copied once; the last step's commit | 70 |
| 154 | 187 | The attack's statistics: one pass and four exchanges | 16 |
| 187 | 197 | 128 attackers sign | 4 |

The last column is an estimate from processor time and memory, and adds up to about the bare gradients. Getting there
needs the exchanges in native threads that never take the GIL, which would be a second implementation of the framing in C.
The next lever after that is to let the preview start on the built state instead of the record. It would help most where
owners are slow, as under nearest-neighbour mixing.

Each further clipping iteration costs two passes and four exchanges. Its point depends on every host's sums, so its
distances cannot join an earlier pass. The cheaper the rest of the step, the further three iterations are from 1.3 times one.

## Two runs that ended with another hash

Under `late = "drop"` on the busy computer, two of about twenty 40-step runs admitted every input and still ended with
another model hash than the rest. In the one that was being traced, some step made the two extra exchanges that the lab
needs only when the sealed honest inputs are not those that it previewed. So an honest input had missed the preview and
made the seal, and the attack was computed from one input fewer. `late = "drop"` allows that, and the lab's file records
it. The other run's folder was overwritten before it was looked at, and four repeats gave the usual hash.
