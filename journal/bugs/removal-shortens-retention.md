# removal-shortens-retention

- **Found by** a model tester of the operator's tools.
- **Showed:** `keep_days` fell from 1000 to 30 when the one machine that had been told 1000 was removed.
- **Cause:** Removed machines were left out of the longest value, so that they could not hold it up for good.
- **Fix:** A removed machine's value counts until every keeper has been started with another value than it had.
- **Rejected:** Handing the value to the keepers. Their next restarts, with unchanged command lines, would have shortened it just as silently. Refusing the removal would keep a dead machine in the cluster.
- **Cost:** To go back to the keepers' own value takes a change of it. After the upgrade, the value of a machine that was removed earlier counts again.
- **Test:** `test_a_removed_machines_value_counts_until_every_keeper_is_told_a_new_one` in tests/service/test_retention.py.
