# How does a plug-in's first dispute not stall the run?

Before a host's first conviction its referees repeat a plug-in model 512 times, so that code which is wrong in a share p of its calls slips through with a probability of (1 − p)^512.
That [held one step for up to 44 s](bugs/first-dispute-stalls-run.md). The aim was three calm steps.

| Option | Verdict |
| --- | --- |
| Convict at once, and repeat beside the next steps | Tried before. [A restart dropped the debt](bugs/restart-drops-trailing-repeats.md) |
| Commit the step without its conviction, and convict later | With `expel` the lie would be in a committed aggregate, or its worker be left out with no verdict. The step of the conviction would follow from timing, so `simulate` could not give the same run |
| Make the 512 before step 1 | Every run would pay, also one without a dispute |
| Count the calls that [repeaters](repeaters.md) have matched | Chosen. They are made anyway, beside the steps, and before the conviction |

An honest input is computed by its worker and by a repeater, and an odd result in either ends the run. So each match is two of the 512, and the bound is the same.
The repeaters keep the count in a page that no worker maps. A new host begins at 0, which is the safe side.

The disputed batch itself is then repeated 16 times before the conviction, as in every later dispute, and for 0.25 s beside the next steps. What is lost is a model that is wrong only on that one batch,
alike in its worker and its repeater, and right 16 times in a row. The lab's check before the commit still stops that.

## What stands in the way

- A dispute among a host's first 250 inputs waits for the rest. The work has to be done somewhere: with 16 workers it is that of 16 steps.
- With `compute.once` or a GPU nothing is matched. Audits that agreed could count, but the first odd one is itself the dispute, which makes the bound 1 + 496p times weaker. The same holds for a sliced defense's owners.
