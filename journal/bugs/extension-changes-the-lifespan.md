# An extended run had another `backdoor_lifespan` than the same run made at once

- **Found by** a model tester: 5 and 0, with the same model hash.
- **Cause.** The lifespan used whichever steps had a score. The default interval follows `steps`, and a run is also scored wherever it stops.
- **Fix.** It uses only the last step and steps that do not depend on the run's length or history. Those are the multiples of `evaluate_every`, or else steps counted from the attack's end: each up to 20, every second up to 50, every fifth up to 100, and so on.
  Runs of earlier releases have the flaw `loose_lifespan`, and keep their steps and figures.
- **Rejected.** Using only the steps of the final interval. A run that goes from an interval of 2 to one of 5 has not scored them all, and both runs would have said 0.
- **Cost.** Without `evaluate_every`, up to 45 more evaluations for the 100 steps after a backdoor's end, and 35 for each further factor of ten.
- **Test.** tests/lab/test_lifespan.py.
