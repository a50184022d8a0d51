# A backdoor that rose after the first evaluation had a lifespan of 0

- **Found by** a model tester.
- **Showed.** One boosted strike under the default momentum reached 50% after 2, 5 and 6 steps, and stayed there until 28, 15 and 16 steps after it. With a score in every step, all three lifespans were 0. Scoring more often made the figure worse.
- **Cause.** The first evaluation under 50% ended the count, though momentum had not yet delivered the strike.
- **Fix.** A low rate ends nothing while the backdoor has not yet lived and the strike is still arriving. That takes three time constants of the workers' momentum and three of the optimizer's, taken as 0.9 at least: 54 steps by default.
  One that `evaluate_every` shows alive at `to_step` has lived. The count still begins at `to_step`. A later rise gives 0 and a note, since a model that another attack has wrecked may predict the target too.
- **Not chosen.** One time constant, where the rate peaks. With a score in every tenth step, a backdoor that is seen alive 11 steps after its strike would still have 0.
- **Cost.** None. Runs of 0.8.0 keep their figure by the flaw `loose_lifespan`.
- **Test.** tests/lab/test_lifespan.py.
