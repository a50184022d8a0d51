# forked-starter-collects-garbage

- **Found by** two control runs of the branches' scripts. No release had it.
- **Showed:** Now and then a simulated branch exited 1, with "Bad file descriptor" in each of its evaluators.
- **Cause:** The starter is a fork of the simulation, garbage included. The simulation collected a file and used its number for the
  evaluator's channel. The evaluator then collected its copy of that file, and so closed the channel.
- **Fix:** A forked starter freezes the objects that it was born with.
- **Cost:** None.
- **Test:** tests/system/test_starter.py, `test_a_forked_starters_garbage_closes_no_descriptor_of_its_processes`. It builds the cause by hand:
  twelve more branches did not fail, so the cause is inferred from the tracebacks.
