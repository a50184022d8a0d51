# Whom a defense suspects, and the search for the worst case

A model tester needed a log file in `defend` for a true positive rate, and got 134 lines a step with nothing to mark the real one.
The strongest attack and the breakdown point were grids by hand.

## Where the scores lie

| Option | For 512 workers and 20,000 steps | Why not |
| --- | --- | --- |
| In `metrics.jsonl` | About 110 MB of text | The scorer has no way to get them but through the store |
| A file that a host appends to | 41 MB | It needs its own recovery after a crash, and nothing ties it to the chain |
| Recomputed on demand | 0 | A replay of every step: the tester waited 3 to 5 s for each |
| In the record | 41 MB | The protocol would carry and decode what decides nothing |
| **In the lab's note of the first slice's host** | 44 MB, beside about 2 GB of records | |

The note is committed with its step. So crashes, resumes, jobs, `fetch` and tampering needed no new code, and no line of the host's step changed.
Every host knows the report alike, as it follows from the figures by which all decide. Only the scorer, through the lab, holds it against the truth.

- **Not float32 for all scores.** A plug-in's scores such as 10⁹ + k would all tie, and the AUC would be silently wrong. So a built-in rule rounds its own, and the note takes float64 whenever float32 would lose a bit.
- **The report is apart from the measurements of distance.** Those are skipped in a step with no honest input, which a draw of four clients can give.
- **Slices report nothing.** A sum of weights over hosts would depend on their number, and would take a vector from each.
- **Stored runs report nothing** (`unreported_suspects`). One that went on would have a delay counted from strikes that nobody could flag.

For 512 inputs, making and packing the report took 46 µs in the host, and its figures 123 µs in the scorer, each timed alone on a loaded machine. That is about 0.1% of the main job's step.
The whole job was not timed with and without it.

## The search

It is a grid, a compass search and a bisection, in about 120 lines with no I/O. A library for Bayesian optimization was not taken: with 12 runs on one or two keys it has little to fit,
and its proposals depend on its version. These plans follow from the results alone, so resuming is to make them again, and there is no state to store.

- A plain bisection cannot notice harm that is not monotone, and gives no curve. So four even shares come first, in one round.
- The rounds are the same for any number of cores. Filling 32 cores with guesses would make the answer depend on the machine.
- A stalled run bounds the range. As a failure, it would make every search exit 1 in which a third of the workers are absent.
- The loss is paired by seed. The bisection goes by its mean, and a note says when its interval includes the threshold.

**A wrong guess:** the study first gave ALIE three points, z = 0.5, 2.5 and 4.5. Against Multi-Krum all three looked harmless, so the search closed in on IPM and named Min-Max the strongest, at 78.2%.
With points at 1 and 1.5 it finds z = 1.375, at 70.9%, and the breakdown falls from 30% to 20%. A rule that filters has a cliff, and the search closes in only on its best point. It should also look into the widest gaps of the other tables.

**What stands in the way:** each round checks its cells in a new process, and each run stores and probes its task anew. Going over the study's 210 finished runs again took 37 s.
`verify` checks a search's runs, and not yet `search.json`.
