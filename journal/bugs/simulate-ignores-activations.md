# simulate-ignores-activations

- **Found by** a model tester.
- **Showed:** With 700 MiB said to be free, `simulate` began, and one process took 1,800 MiB.
- **Cause:** The fix of [activations-are-not-counted](activations-are-not-counted.md) measured them, but `simulate` did not hand the figure to its check of room.
- **Fix:** It does, and counts them once for each core at work.
- **Cost:** Such a simulation is refused, even if swap would have carried it.
- **Test:** tests/training/test_activations.py.
