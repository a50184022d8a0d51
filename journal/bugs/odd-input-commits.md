# odd-input-commits

- **Found by** the project's own runs of a wavering model (journal/rarely-wrong-plugins.md), and listed as a known bug of 0.4.0.
- **Showed:** a model plug-in that is wrong in one call of many committed that input unless it was among the few audited. The step never verified.
- **Cause:** nine inputs in ten were computed once.
- **Fix:** `Task` computes every gradient that runs a researcher's code twice, from the same batch and seeds, and raises if the bits differ. A worker's
  error of that kind fails the run. If calls go wrong independently with probability p, a run ends on its first odd call after about 1/(2p) inputs,
  so an odd input precedes that with a probability of about p/2. It was near certain before.
- **Cost:** twice the time for each such gradient, in runs, `simulate` and `verify`. Built-in models and plain stacks of linear layers pay nothing.
- **Test:** `test_an_odd_input_that_nobody_audits_ends_the_run_and_is_not_committed` in tests/cli/test_wavering.py.
- **Guessed wrong:** that the run could fail at once. Inputs are asked for before the step under them commits, so that step was sometimes lost. The host now waits for it.
- **Not built:** taking the majority of three would let the run go on, but at p = 0.1% a main job would commit 30 odd inputs. Watching for the
  sources (clocks, `os.urandom`, threads) cannot see a race or unset memory in native code.
- **Open:** a plug-in that is wrong twice alike, as one is that depends on its process. Any fixed set of computations is passed by code that is wrong
  in exactly those, so no check is complete. Computing each input in two processes would narrow it, which is what `audit.peers` equal to
  the number of workers does, but that changes the experiment. tests/test_known_issues.py shows it. [Repeaters](../repeaters.md) have since closed the ordinary case.
- **An attack's own `write_input`** was repeated only in a sample of its calls, and an odd one between those committed. Now each is, at twice its time.
  `test_an_odd_input_of_an_attack_ends_the_run_and_is_not_committed` shows it.
- **`craft`, `learn` and an optimizer's `update`** were also repeated only in a sample. Several machines compare their results, but one machine and `simulate`
  committed an odd one. Now `update` is always repeated, and the hooks are wherever one process holds all slices, also in `verify`, at twice their time.
  `test_an_odd_result_that_no_other_machine_computes_is_not_committed` shows it. One that is wrong twice alike still commits.
