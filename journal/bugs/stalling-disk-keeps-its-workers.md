# stalling-disk-keeps-its-workers

- **Found by** a model tester, in [relief by cost](../relief-by-cost.md) before its release.
- **Showed:** one disk of four stalled for 0.4 s at a time. Over 15 s, 4 to 16% of the inputs were left out, where 0.8.0 left out 1.5 to 5%.
- **Cause:** its workers waited for their logs, and the steps went on without them. So nobody waited, and only a report whose last seal and last sync were both slow was charged.
  One quick sync also began the count of slow ones anew.
- **Fix:** a quick sync takes half of one off that count. A disk that is found slow loses its workers if any seal since its last report lacked half of their inputs.
- **Afterwards** the tester's three trials left out 2.4, 0.5 and 0.4%, and 0.8.0 beside them 2.7, 1.9 and 2.8%.
- **What failed:** a disk first had to bring that count to 0 before it came back. A second model tester found that a slow sync in every third report then kept it out for ever. Only the latest sync now puts a return off. The trials above are from before that.
- **Cost:** a disk that is slow only now and then is named sooner.
- **Test:** `test_a_disk_that_stalls_in_spells_loses_its_workers_if_steps_lack_them` in tests/protocol/test_blame.py.
