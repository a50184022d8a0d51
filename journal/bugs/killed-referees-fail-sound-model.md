# killed-referees-fail-sound-model

- **Found by** a model tester.
- **Showed:** With a plug-in model, a conviction, and a fault that killed referees in each step, a run failed with "8 referees died on it".
- **Cause:** A referee's job used to hold its step, in which a fault strikes once. A trailing repeat outlasts steps, so their kills added up on it.
- **Fix:** Each commit clears the count of a trailing repeat. The last step waits for such repeats, so one that always crashes still fails the run.
- **Rejected:** not counting kills. A model that is always killed for its memory would then be tried for ever.
- **Cost:** A model that begins to crash in a trailing repeat may be named only at the last step.
- **Test:** tests/host/test_repeats.py.
