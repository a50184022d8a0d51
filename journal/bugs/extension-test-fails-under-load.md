# extension-test-fails-under-load

- **Found by** runs of tests/cli/test_going_on.py under load.
- **Showed:** A host's log said that it had lost parents back, which the test took for a replay after an extension.
- **Cause:** The test was wrong. When a machine starts late, another takes its workers and rightly fetches their parents.
- **Fix:** The log is judged for an extension on one machine. The extension on four is still held to the bits of one long run.
- **Test:** That test, which fails if the parents are not given back.
- **Cost:** One more short run. That the parents are put on their workers' own machines is no longer checked.

Deleting the first run's logs was not enough, as a machine can be late in the extension too.
