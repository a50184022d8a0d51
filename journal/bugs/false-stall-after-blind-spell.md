# false-stall-after-blind-spell

- **Found by** a model tester, as a lead, and reproduced on a one-machine cluster.
- **Showed:** a scorer whose date was 10 minutes ahead was paused for 3.6 s, and logged a stall of 597 s for a job that never stood still.
  With right clocks, a pause of 8 s logged one for a job whose steps were only slow.
- **Cause:** `_log_unseen_stall` took the time of a commit, which is on the run's clock, from its own date. And any gap of over 3 s counted.
- **Fix:** it places the commits by when it last saw the run move, on its steady clock. A gap must also outlast three usual steps, as on every node.
- **Cost:** such a stall may be dated up to one step late.
- **Test:** `test_an_unseen_stall_rests_neither_on_the_scorers_date_nor_on_slow_steps` in tests/service/test_saved_logs.py.
- **Left at the time:** a true stall that one scheduler opens and another closes has the difference of their dates in its length. The fix is to date all events by
  the run's clock, which a scorer cannot read today. It was not tried. A strict xfail in the same file shows it.
- **Fixed since:** A stall's length comes from the commits' times (c0c02e29). That test passes.
