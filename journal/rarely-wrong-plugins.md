# Plug-ins that are wrong only now and then

## The problem

A conviction needed two referees who agree. If a plug-in model is wrong in a share p of its calls, the odd result is more
often a worker's or a peer's than a referee's, and it then looks exactly like a lie. The run failed only later, when a
referee's turn came, and only then were its convictions void. A run that finished or stalled first kept them.

On 0.1.0, with 16 workers who are all audited and p = 0.1%, honest workers were convicted in 3 of 10 runs. One of those
expelled six and stalled for good, with all six convictions standing.

## Options

| Option | Verdict |
| --- | --- |
| Ask the accused again, and let it off if it now agrees | Not built. A liar does the same, and is never convicted. If instead the run ends, any liar can end it |
| Every worker computes twice and signs only if both agree | Not built. It is the only one that also keeps odd inputs out of the aggregate, but it doubles the gradients of every plug-in model in every step |
| Let the lab veto a conviction before its commit | Not built. Who attacks would reach the audits, and Fair would hold by decree. It now [fails the run there](true-endings.md), and changes no verdict |
| Repeat the model before step 1 | Kept, for 1 s. It cannot see a fault that needs a trained model |
| Referees repeat the disputed computation before convicting | Kept. It costs nothing until there is a dispute, and gives a probability |
| The lab fails a run after it has convicted the innocent | Kept. It holds for every p, and changes no verdict |

The repeats live in the referees' queue, so the protocol and the records are as they were. Holding back only the first
dispute would leave a hole: a new seal can drop that input while other convictions of the step survive. So all disputes
pay into one count, and all wait for it.

A fixed 8,192 repeats would give one exact probability, but at 100 ms a gradient on two referees they take 7 minutes.
Hence the time limit, with a floor of 512 that the stated bound rests on. Since then, those that take long [trail behind their step](bugs/first-dispute-stalls-run.md).

## Not hiding a bug

An honest conviction is also what a bug in the protocol looks like, and calling each one "the model does not repeat
itself" would bury those. Nothing stored tells the two apart: the worker's arguments are gone. So the reason names both, and
says that the code is built in when it is. In that case the conviction stays in `honest_convicted`.

Judging by the list of attackers was too coarse. A sleeper between strikes, or a worker with poisoned data, follows the
protocol too. The lab asks whether any attack decided that statement.

"Machines built different states" did not void convictions, because its reason lacked the words that the summary looks for.
The reason was changed and the summary was not, so that summaries stored by 0.1.0 still verify.

## Measured

Real runs on 2 local machines, with 16 workers, 300 steps and the model of `tests/wavering.py`, which passes the checks
before step 1. The machine was heavily loaded.

| p | Version | Runs | With an honest conviction committed | How they ended |
| --- | --- | --- | --- | --- |
| 2% | 0.1.0 | 4 | 1 | Failed as not repeatable |
| 0.1% | 0.1.0 | 10 | 3 | 9 failed, 1 stalled |
| 2% | 0.2.0 | 10 | 0 | Failed as not repeatable, in steps 2 to 4 |
| 0.1% | 0.2.0 | 10 | 0 | The same, in steps 2 to 64 |
| 0.01% | 0.2.0 | 6 | 0 of the 5 that ended | The same, in steps 16 to 245. One was cut off at step 133 |
| 0 | 0.2.0 | 3 | 0 of the 2 that ended | Finished. One was cut off at step 258 |

At 0.01% the repeats should miss about half the time, so that row is luck. The lab's check is tested with a model that
never goes wrong before a referee.

The cost, with 64 workers and `bench/plain_model.py` (2M parameters), in two runs of each version:

| Step | 0.1.0 | 0.2.0 |
| --- | --- | --- |
| Calm | About 0.3 s | About 0.3 s |
| The first convictions | 0.71 and 0.76 s | 5.6 and 5.9 s |
| Later ones | 0.65 and 0.67 s | 0.97 and 0.89 s |

## A wrong guess

Four runs of 0.1.0 at 0.1% all failed on a referee's result within 11 steps, where about 60 were expected. That looked like a
real race under load. It was chance: with every odd result logged, each of five more failures fell on a planted one, and
858 steps with p = 0 had none.

## The repeats, and what they miss

An audit stops after one pass that confirms the input, and an accuser is rechecked on its own machine. `update` and `write_input` are called twice, and so are `craft` and `learn` unless several machines
compare their results. Two machines call a defense on whole vectors, and owners repeat a sliced one. The first, second, fourth and every 32nd call of a defense, an optimizer or an attack are also made again.

Referees repeat a disputed computation K times. For a host's first dispute K is 8,192, or as many as fit in 5 s, but at least 512. Each later step with a new suspect adds at least 16,
or as many as fit in 0.25 s. If each call goes wrong independently with probability p, they miss that with a chance of at most (1 − p)^K. The lab's check then catches it.

| p | K = 512, for the slowest plug-in | K = 8,192, if a call takes under 0.6 ms for each of a host's referees |
| --- | --- | --- |
| 2% | 1 in 31,000 | 1 in 10^71 |
| 0.5% | 7.7% | 1 in 10^17 |
| 0.1% | 60% | 1 in 3,600 |
| 0.01% | 95% | 44% |
