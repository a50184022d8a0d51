# Must a seal wait for the last commit?

[trailing-commits](trailing-commits.md) has since replaced this.

A small job computes its inputs in 5 ms, but the step before needs 14 more for its audits, the keepers and etcd. The leader
sealed only after that commit, so `examples/first.toml` stood still for a third of each step. The target for it is 20 ms.

## Options

| Option | For | Against |
| --- | --- | --- |
| A quicker commit | No change to the protocol | It is two synced writes in series, and [has been tuned](commit-cost.md) |
| Several proposals in flight | No wait at all | Two open cases, two candidates and three rounds on each host, and keepers who store on top of a record that may lose |
| Seal and combine on the proposal, and judge after its commit (chosen) | Still one proposal and one candidate | A commit that takes longer than a whole step is waited for |

## Why it is safe

The seal rests on the proposed record, so its basis and the convicted are fixed. Hosts combine and ask owners and peers, which
stores nothing. Until the proposal is committed a host takes no candidate and sends no report, and the leader reads nothing about the
seal. So a record is still made only on top of the head, and nothing about Durable or Ordered has moved. A new attempt drops the
early seal like any other. If it fails, the step before is committed first.

Of the simulator's first 2,000 seeds, 1,804 have an early seal. In 196 an attempt ends under one, in 281 etcd's answer is unknown, and
in 29 the commit is refused. In 144 a host learns of the commit first, and reports before the leader has heard.

## What it gained

The options changed every 12 steps within one run, on four local machines and 32 busy cores. Median ms:

| first.toml | Load | Waiting | Early seal | Whole inputs | Both |
| --- | --- | --- | --- | --- | --- |
| As it is | 54 | 32.1 | 25.2 | | |
| As it is | 124 | 82.4 | 69.1 | 56.7 | 50.1 |
| On `stripes` | 128 | 45.6 | 36.8 | | |
| With `expel = false`, so with a preview | 34 | 27.2 | 26.2 | | |
| As it is, twice more | 200 | 83.6, 93.2 | 73.8, 76.0 | | |
| headline.toml instead | 270 | 759 | 748 | | |

**The target is missed.** Sending fell from 14.6 ms to 4.8, but the combine rose from 11.3 to 13.7, as it now shares the hosts with the
commit. first.toml left no input out either way. Where there is a preview, that already hid most of the commit.

What is left is over a dozen small exchanges in series. *Whole inputs* (41b9f48) has one: every host gets all inputs and runs the whole
defense. It is not kept. It would be a third exchange, for jobs of a few megabytes, which `simulate` runs faster still. And nearly
every fault test would take it, in place of the two that large jobs depend on.

## What it brought to light

- The new timing made seed 517 fail on an old fault. An attacker whose parent came back while the lab was crafting kept that
  input into the next attempt, where the lab had seen other inputs.
- The simulator took a message's step from etcd's head, so a fault aimed at an early seal struck a step late, and a planted bug went
  unnoticed. A seal now counts under its own step.

## Fresh memory came a step later

With attackers who all differ, five of six calm runs lost some or all of the attackers' inputs in a step (5 or 6, in the three looked at), and none of four on 55f8919. Both spend 200 to
360 ms in one early extension, probably when the inputs outgrow the three blocks for each worker that were prepared. That used to be step 4, which still had the long
deadline of new workers. That deadline now lasts six steps in place of three, and four runs of four admitted everything. Preparing a fourth block would cost
the headline a tenth more memory.

## What overlaps today

Steps are pipelined. Hosts start to combine before the seal, on a guess of which inputs it will hold, and discard the work if the guess was wrong.
If the state is built first, they ask for the next inputs on it, and keep the answers back until the seal confirms it.
A lone host with 16 cores or more, and eight workers for each, [keeps one or two for itself](right-of-way.md) if the model is a plain MLP.
Hosts may also run up to four steps ahead of the commits, within 400 MB on each machine, or one step within 1.2 GB. Scripted faults, the `stripes` exchange unless its pieces travel packed, attack or optimizer plug-ins, and defense plug-ins that take arrays
turn [some of this](trailing-commits.md#what-each-part-waits-for) off.
