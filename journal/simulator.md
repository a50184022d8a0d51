# The seeded simulator

## The problem

The protocol's hard cases are coincidences: a leader dies just after a conviction, a disk is swapped between
an acknowledgement and the commit. A run of real processes takes seconds and meets few of them, and one that
fails cannot be repeated.

## What was built

`tests/simulation/` runs the real `Agent`, `Host`, `Leader`, `Duty` and `Case` in one thread behind fake
`Ports`. Messages go through the real encoder. Every vector is a hash, so a seed costs about 45 ms of one
core. A seed fixes the cluster (3 to 6 machines, 3 or 5 keepers), the spec, the liars and up to 18 faults.

    python -m tests.simulation 801          # one seed's transcript
    python -m tests.simulation 0 50000 12   # a range, in 12 processes

Three choices mattered.

- **The fakes are as strict as the real node.** They keep as few parents, and fail where it would crash.
- **Faults are set off by messages, not by the clock**, and are drawn from three steps of a run, so that
  they overlap inside a step.
- **Three quarters of the seeds change the time limits.** A leader gives up a stuck seal after 10 s, which
  would turn every lost message into a mere delay, so most of those seeds switch that net off. Others
  shorten it, and workers move after 0.5 to 5 s instead of a minute.

## Bugs that it found

The seeds are those of the generator at the commit before each fix. All five cost time or crashed a host.
No seed has breached Durable, Ordered, Fair or Recomputable.

| Seed | What happened | Fix |
| --- | --- | --- |
| 801, 10289, 26082 | A host was put out while unheard, so it missed the new attempt. One step was committed without it. It waited for that step's proposal for ever and was never ready again, and a run that needed it stalled. | A member restores a committed step whose proposal is a second overdue. |
| 3187 | Two machines could not hear each other. They took turns in attempts too small to seal, so neither was ever "away" and no workers moved. | Only attempts that could seal count as presence. |
| 1878, 3648, 5483 | A step that stores inputs waited for every host to reach the same majority of keepers. Two lasting cuts stalled it for good. | Only a keeper's answer about the step counts. It fetches missing inputs before it gives that answer. |
| 19160, 6579 | After slow steps, the status said "running" for over 20 s although everyone had answered and too few inputs were usable. | Such a stall is reported at once. |
| 19557 | A host restored a step, then got that step's delayed seal, took it for the next step's, and crashed. The fix in the first row had opened this path. | A seal names its step. |

## The long run, and the stall that it found

At 313ad9f, 150,000 seeds ran by hand and one failed, 101048 (Live). Two lasting cuts separate one keeper's
machine from both other keepers, but its host stays a member under a leader that is no keeper. At a step that
stores inputs, that host's inputs reach only its own keeper, so the run stalls until a cut heals. The status
names the keepers, and nothing wrong is committed. Sending inputs through the host that serves each keeper
would fix it, at the price of a second hop for 1 GB. Instead, a host that has not read etcd for 4 s is no longer
ready, and a stuck step keeps only the members that are. That seed is now a test of its own.

## Wrong guesses

- The first 600 seeds all passed, and the first bugs came at a rate of one in 2,500 seeds. CI's 2,000 seeds
  guard against regressions; finding bugs takes tens of thousands.
- The first fix for seed 801 (599368e) put the leader's attempt into its pings. Seed 10289 had no leader
  left to send one. The second fix needs only etcd, and replaced it.
- The first fix for stored inputs counted a majority for each host's share. Reading `Replica.put_step`
  showed that the fake keeper was weaker than the real one, and that a simpler rule was right.
- Twelve more seeds stalled with one keeper's disk full and a lasting cut. The Live checker was too strict
  for those in which no two working keepers of three could reach each other. It now accepts a stall, if the
  status shows it, when no majority of the keepers can both write and reach each other.

## Two seeds in 100,000

Seed 911940 failed on 0.3.1 too. In a stall the leader has referees recompute two silent workers' inputs,
to see whether the model hangs. The case kept those results. One of the two then lied, its auditor covered up, and the result at hand
convicted both. That is fair, but a calm run missed them, and `late = "wait"` promises a calm run's bits. Under it the first seal now
drops such results. Under `"drop"` they still count.

Seed 957445, the only other failure in 100,000, also failed on 0.3.1. One keeper's disk was full for good, and the link from its machine to
a second keeper was cut. Members took turns to serve that keeper, 10 s each, and twice the turn fell on the one that could not reach it. The run
went on after 85 s, where the checker allows 81. The turns now go only to members that hear the keeper's machine, if any do.

## Can the checkers fail?

`test_planted.py` plants 17 bugs, at least three against each promise. At first four survived 700 seeds. One
(applying a restored step again) was replaced by a planted bug that breaks the same rule directly. The other
three needed coincidences, so 30% of the seeds now follow a *plot* that arranges one (`plots.py`).

| Planted bug | First seed that caught it: by chance | with plots |
| --- | --- | --- |
| Incarnations are not compared | none of 700 | 31 |
| A new leader forgets convictions | none of 700 | 285 |
| An overdue proposal is awaited for ever | none of 700 | 552 |
| A silent peer passes its target | 517 | 230 |
| A lost message goes unnoticed | 25 | 153 |

The other twelve fall within the first 22 seeds.

## What it cannot find

- Anything in `node/` or `ledger/`: shared buffers, signatures, torn writes, thinning, etcd's elections and
  a keeper's rejoining are replaced by what they promise.
- Machines whose arithmetic differs. A test with real processes found that two referees on such a machine
  convicted honest auditors elsewhere. An accuser is now checked on its own machine too.
- Floods, equivocation and forged evidence, which a worker's own host drops. Here they are one habit: an
  answer that is not authentic.
- Anything that needs more than 16 workers or 45 steps.
