# What must a step wait for?

## The problem

A step could be previewed only once the step before had its record, and a host took its candidate only once that was committed.
On 16 real machines the inputs were in after 15 to 31 ms, and the preview came at 71. A commit of 250 ms, as after one lost packet, stopped every host.

| From one candidate to the next, in series | One-way trips, before | Now |
| --- | --- | --- |
| The last step's notes and balance, between all hosts | 2 | |
| Its reports. Where a peer is silent or a lie is found, 2 more for each referee | 1 | |
| The inputs' report, beside those | | 1 |
| The preview, the held workers' report, the seal | 3 | 3 |
| Or else, if that is longer: from the reports to the proposal, the keepers, etcd and the hosts | 9, with two syncs | |

The four that are left run beside the data rounds, which begin on a guess. Only the last two need one of those: held workers sign what was crafted.

## Options

| Option | Verdict |
| --- | --- |
| A quicker commit | It cannot be made quicker than a lost packet |
| Several proposals in flight | **Chosen.** [early-seal](early-seal.md) had turned it down. Keepers already took a step on top of any record that they hold, so only the order of the uploads was new |
| The preview before the last record | Leaves the seal behind the verdicts, so one late lent parent still stops everyone |
| Seals before the last record, with their audits at once | Unsound. A coalition could keep back an owner's answer until it has seen the next draw, and then lie to void that seal |
| Seals before the last record, **checked only in their turn** | **Chosen.** One seal is checked at a time, so a host's requests to owners, peers and referees stay as they were |
| A candidate on a guessed seal, before the leader's has come | Not built. It needs every digest on every host first, and a round that has no seal under it |

## What keeps it safe

- A conviction is made known, and a step is sealed again, only when every step before it is committed. So no conviction rests on a basis that may lose.
- A failure ends the run after the proposed steps have been committed.
- A host holds each uncommitted step's inputs. So it runs ahead by what fits in 400 MB: four steps for the headline on 16 machines, one on 4, and none at 60M parameters. A step that does not fit there may take 1.2 GB, which [one computer](one-computer.md#the-commit-in-the-series) needs, and so may [a second](right-of-way.md#room-for-a-second-step).
- What a host owes the keepers for a mark follows from commits, so it does not run ahead of a step that stores inputs. That is 50 steps for each mark.
- An attempt that can wait lets the proposals drain first, or a newcomer would never find the queue empty.

In the simulator, with steps under 80 ms, neither a commit nor a report that takes 250 ms lengthens any step by half. Real hosts that are made to run two steps ahead, through convictions, end with the bits of `simulate`.

## Wrong guesses

- **First convictions are rare.** The main job expels nobody, and audits 48 inputs a step. So its 128 attackers are first convicted over about 50 steps, and 1,024 over about 600, by count.
  Each voided the early seals. They now stay if nobody is expelled and no attack reads convictions. Only the outliers are drawn anew.
- **Uploads may overtake each other**, since a keeper fetches what it lacks. It can fetch only committed steps. The simulator stalls without the order.
- **Owners can be asked after the next inputs.** A worker answers in order. So an attack's slow hook held up the step before its own, and one that raised or died ended the run without that step.
  With a plug-in in the workers, owners are asked first.

## What it gained

On 64 real machines the median step waits for no verdict and no commit: see [leader-cost](leader-cost.md#on-real-machines). It was not timed there apart from the new data rounds.
Where cores are the limit it gains nothing. `examples/first.toml` on four hosts and 4 busy cores took 52 to 74 ms a step, and 62 to 72 without running ahead, in six turns.

## What each part waits for

| | Waits for | Exception |
| --- | --- | --- |
| A step's preview and seal | Only the candidate before it | Also its record with scripted faults, a defense, optimizer or attack plug-in, an attack that remembers or sees only its coalition, or where sums cannot serve |
| Its owners, peers and referees | The record before it. So nobody learns a draw that a lie could still void | |
| Its record | Its verdicts | With a conviction, also every earlier commit |
| Its candidate | Room: up to 4 earlier steps may be uncommitted, or as many as fit in 400 MB on a machine, or two of 400 to 1,200 MB | None may with scripted faults, or while a mark's inputs are stored |

A host begins the preview, the combine and the build as soon as its own inputs are in. It guesses that the workers of the last seal will be shown, and that the held ones will sign
the lab's vector. Hosts do not guess with a defense or optimizer plug-in, or where pieces travel. Nor do they guess the seal after a wrong guess, or the preview for an attack plug-in.
