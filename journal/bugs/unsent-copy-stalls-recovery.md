# Lost momentum was asked for without end from a host that listed it and did not send it

- **Found by** a developer, by reading.
- **Showed:** With a host whose reads of its copies hang, a run with `late = "wait"` committed nothing more. Otherwise those workers stayed out.
- **Cause:** A parent was replayed only if no host listed it.
- **Fix:** After two failed fetches a copy counts as missing, and a machine without one replays it. It is still asked for, too. If no host that answers sends it, the status says so,
  and the rule for replays that keep failing applies: after a minute without a commit, the machine that waits is turned away.
- **Cost:** A replay that a third fetch might have saved. A job whose machines all stay like that for a minute fails.
- **Test:** tests/cli/test_parents.py, `test_parents_that_their_holder_lists_and_cannot_read_are_replayed_elsewhere`, and two in tests/host/test_failed_replays.py.
