# A fork server that could not fork for a while got its machine given up

- **Found by** a developer, from a lead by reading.
- **Showed:** With `EAGAIN` planted in its forks, `run` stopped with "the fork server died", which named no cause. By the same rule a job turns the machine away, and fails once all are.
- **Cause:** A host's own error that may pass counts against nothing, but any end of its fork server counted as a crash of the machine. No plug-in got the blame, as the lead had it.
- **Fix:** The fork server exits with [the same codes](../typed-failures.md) as a host, which passes that one on. The status shows the error.
- **Cost:** A limit on processes that is too low for good stalls the run, with its cause, until it is raised.
- **Test:** tests/cli/test_surroundings.py, `test_a_run_waits_while_its_fork_server_cannot_fork_and_says_why`.
