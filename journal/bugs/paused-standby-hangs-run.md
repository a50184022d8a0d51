# paused-standby-hangs-run

- **Found by** a model tester of storage and recovery.
- **Showed:** With its standby starter paused, `run` never ended.
- **Cause:** Only a starter reports its forks' exits, and only a node woke its own. The starters of hosts, `simulate` and `verify` had the same gap.
- **Fix:** Whoever waits for a starter wakes it after 2 s. Killing it would kill its forks.
- **Cost:** A thread that waits for a process wakes once a second.
- **Test:** tests/system/test_starter.py, `test_a_paused_starter_is_woken_by_whoever_waits_for_it`.
