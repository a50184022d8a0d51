# discarded-model-fails-run

- **Found by** a model tester of the core, who also named the other ways from the code.
- **Showed:** a loss that asserts a finite value failed `run` on a model that the audits had discarded, and `simulate` finished. A defense or an optimizer that raised on a seal with a false input failed both.
- **Cause:** a worker's error was kept by its step alone. An error or a hang on a seal was told at once, before the audits had their verdict.
- **Fix:** [errors belong to what they happened on](../discarded-work.md).
- **Cost:** a failure on a seal is told after that seal's audits. A worker that still computes on a discarded model after 2 s is replaced. The hosts have one more message, `SealFailed`.
- **Test:** tests/cli/test_discarded.py and tests/host/test_footing.py.
