# activations-are-not-counted

- **Found by** a model tester, as [vocabulary-memory-not-booked](vocabulary-memory-not-booked.md), whose fix left these cases.
- **Showed:** `run` and `simulate` began with a batch that memory could not hold. Jobs booked nothing for the built-in MLP's activations, or above 500M parameters.
- **Cause:** Only a job's timing of its model measured them.
- **Fix:** Every check weighs what a forward pass saves for the backward pass. A large built-in model runs on the meta device for that. A new run is refused by this figure, which errs low.
  A job that has no other books three times as much.
- **Rejected:** the jobs' estimate from layers' outputs. It errs high, and would refuse runs that work.
- **Cost:** One more forward pass in a check, or about 2.5 s for a large built-in model. Resumes and `verify` do not count activations.
- **Test:** tests/training/test_activations.py.
