# A loss's own parameter was never trained

- **Found by** a model tester of public bug reports.
- **Cause.** The vector holds `model.parameters()`, and nothing looked for others.
- **Fix.** The check before a run walks the loss's graph and the layers' own lists and dicts, and refuses any other parameter that is not frozen. A
  plain tensor counts if two passes share it, since a gradient penalty makes a new leaf in each.
- **Left at the time.** One outside the model that the trial batch does not reach.
- **Test.** tests/training/test_losses.py.
- **Fixed since:** [unreached-loss-parameter-untrained](unreached-loss-parameter-untrained.md).
