# search-reports-share-it-did-not-run

- **Found by** a model tester.
- **Showed:** A search gave a breakdown of 30% that lay at 15%. Beside a second attack table it gave half the attackers, and ran with no honest worker.
- **Cause:** A share that equalled the spec's own was left out of a cell, also when another setting replaced its table. And only the searched table was counted.
- **Fix:** A share is left out of a cell's name only if the spec is the same without it. Every number and share is that of all tables, and the other tables alone are the least that can be tried.
  Three smaller faults went with it: a stalled setting of `worst` made the command fail, a refused point between two sound ends ended it, and [0.07, 7] was not divided by ratios.
- **Cost:** `breakdown.attackers` and `share` change their meaning beside a second table.
- **Test:** tests/lab/test_search.py, which reads the numbers back from the runs.
