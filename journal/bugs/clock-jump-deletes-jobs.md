# clock-jump-deletes-jobs

- **Found by** a model tester of the operator's tools.
- **Showed:** Keepers that share a clock, or a single keeper, deleted every ended job when it jumped ahead by `keep_days`.
- **Cause:** Retention trusted any date on which most keepers agreed.
- **Fix:** The scheduler holds the date against its own stopwatch every minute, and stores in etcd the spans that it did not see pass (`queue/scheduling/seen_time.py`). No job ages in those. The first start after an upgrade begins from the keepers' last reports.
- **Cost:** A write a minute. Time for which the cluster is down does not count, since it cannot be told from a jump.
- **Test:** tests/service/test_upkeep.py, `test_a_clock_that_jumps_ahead_on_a_single_keeper_deletes_no_job` and the next.

One trusted date that only lags would be simpler. But after a month of downtime it would keep every later job a month too long.
