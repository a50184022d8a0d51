# Which wrong answers remain, and why?

## No fix is possible

| What | Why |
| --- | --- |
| A nondeterministic model is wrong alike in two processes | For any number of repeats there is a model that is wrong in just those. [More repeats](repeaters.md) only lower the chance |
| A paused attacker is left out, so the defense meets a weaker attack | Nobody can tell it from a dead one, and waiting for one worker gives up Live. The steps are counted and marked, and `late = "wait"` makes the other choice |
| A token file's unknown header of ordinary ids | The file is byte for byte one without a header |
| A job differs from a local run that its author could not make, or did not send | There is nothing to compare it with |
| A run of an earlier release goes on with its flaws | Mending them would change its bits, and it would no longer verify. Its summary names each flaw that bears on it |
| A diverged run is called `stopped` in its summary and its status alike | An interrupt just before that step leaves the same folder |
| Most keepers start on old disks | [They are byte for byte those of a cluster that stopped earlier](bugs/old-majority-takes-steps-back.md) |
| The time of a step in which all keepers' computers boot and have their dates set | [No clock has run on](bugs/restart-loses-steady-clock.md) |

## Open

| What | Tried | What a fix would take |
| --- | --- | --- |
| State that a plug-in keeps for a few steps | [A sample in a fresh process](models-state.md) | A fork for every input |
| A large frozen file that rots while it is open | [Hashing after each call](models-state.md#open-copies-that-rot), which costs a language model a third of a second for each gradient | Locking its pages in memory, for which users get 8 MiB. Or hashing again only once pages have left the cache. Neither was built |
| A processor that always gets one float32 distance wrong | [An exact check](bugs/distance-wrong-twice-alike.md), which only 8-bit inputs allow | A second machine with the same pieces, so twice the traffic. Not built |
| A variable that a copy of the environment is asked for | [A refusal by the names that files spell](declared-inputs.md#variables) | `dict(os.environ)` is a plain dict, so only a refusal of every copy. That would turn away `subprocess` and many libraries |
| What the real disk and native code tell a plug-in, and signals in native file calls | [The listener](file-calls.md) | [A mount namespace](sandbox.md), which containers and Ubuntu 24.04 refuse |

## Scales that drift

A linear model whose first column becomes 1,000 times as wide after step 1 reaches 65% under the median in 8 bits, and 83% in float32.

The attempt was to repeat [the trial](encoding.md#the-trial) on trained models, and to take float32 or fail the run if it objects. With Fashion-MNIST, 16 workers, AdamW and the median:

| Model | The trial objects at steps | Accuracy in 8 bits, two seeds | In float32 |
| --- | --- | --- | --- |
| `mlp` of 128 and 64, 1,500 steps | 50, 300 and 1,500, but not 0 | 81.4, 82.7 | 81.1, 81.4 |
| Linear, with a learnt gain for each pixel, 400 steps | None of 0, 20, 100 and 400 | 81.1, 82.1 | 81.2, 82.0 |

So it would fail the plainest model, which 8 bits do not harm. Its rule on a parameter's smallest values does not hold for trained ones. The rule on half of all values might, and was not tried alone.
No trial before a run can know what its attack will do to the model, and the encoding cannot change in mid-run.
