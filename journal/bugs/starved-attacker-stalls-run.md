# starved-attacker-stalls-run

- **Found by** a model tester, after [slow-hook-loses-attack](slow-hook-loses-attack.md), which caused it.
- **Showed:** With one attacker's process at nice 19 beside eight busy loops, a run made one or two steps in 25 s.
- **Cause:** A process that was runnable counted as at work, however little it ran.
- **Fix:** `host/requests/starving.py`. One that is runnable for 3 s and gets under 3% of a core is late like any worker, until it runs or answers again. Not if its host's workers
  together had a quarter of a core meanwhile: then it only waits for its turn, and the attack must not be lost for that.
- **Cost:** The wait of 3 s comes again after each answer. The same case now makes 23 steps in 25 s, with gaps of up to 3.2 s. Such steps meet a weaker attack, and are marked.
- **Not covered:** A process with over 3% is awaited as a slow one, and so is one that swaps.
- **Test:** tests/host/test_at_work.py, `test_a_starved_process_is_not_awaited_until_it_runs_again`.
