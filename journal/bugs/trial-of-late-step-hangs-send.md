# trial-of-late-step-hangs-send

- **Found by** a model tester of the checks for stray state.
- **Showed:** A sound `send` whose work grows with the step was refused as hung, in a run of 6 steps.
- **Cause:** Our fix of [periodic-anchor-is-not-refused](periodic-anchor-is-not-refused.md) called it near step 420,000, whatever the run's length.
- **Fix:** The trials take a few of the run's own steps, among which each usual period divides one.
- **Cost:** Up to five trials in place of two.
- **Test:** tests/plugins/test_stray_state.py, and the find's script.
