# crowding-keeps-slow-machine

- **Found by** a model tester, as a regression of [the grace on crowded cores](../crowded-cores.md).
- **Showed:** three hosts each stood still for 0.18 s in each 0.6 s, and one machine then ran for 0.05 s in each 2 s. It kept its work, and the job made 1 or 2 steps in 25 s.
- **Causes:**
  1. With any grace, only a hung disk was a sign. With that alone fixed, the script passed once and failed once.
  2. A stall of 10 s gives all work back, and wipes all signs until the next commit. Such a machine reports once in 2 s, so naming it takes 6 to 8 s, and the replay of its workers outlasts the rest. The replay also excuses every keeper's reports, so the machine was let in again, and it all began anew. That is from the simulator: the failed real run was not traced.
- **Fix:** running under an eighth as long as the others is a sign on crowded cores too. And the 10 s grow by eight times the grace, to 30 s at most.
- **Cost:** on crowded cores, a run that needs a relieved machine waits up to 20 s longer for it. The check with 512 workers on 4 cores was not run again.
- **Tests:** the last three in tests/simulation/test_crowded_cores.py. With replays of 7 s, 13 of 20 seeds stalled without the second fix, and none of 30 with it. The script passed 7 of 7 times, with 217 to 450 steps in its last 25 s, and once with `CONTROL=1`.
- **Still open:** in 3 of those 7 runs one gap lasted 12.2 to 12.5 s, where 10 are promised. The others' longest were 6.1 to 8.2 s.
- **Wrong guesses:** that the slow machine took the lead, which it did in none of the stalled simulations. With quick replays that read nothing from the keepers, the simulator showed no fault.
