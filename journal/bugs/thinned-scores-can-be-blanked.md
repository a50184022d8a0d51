# `verify` passed a thinned run whose bad scores were blanked

- **Found by** a model tester, who so hid a fall from 61% to 10%. Most steps of most ended runs are thinned.
- **Cause.** A missing score was excused if its model could not be had from the store now, in case its line had been lost and written again.
- **Fix.** The excuse is gone. Since 0.6.0 no step is thinned before its line is synced, and a job's is on a majority of keepers, so no fault loses such a line.
- **Rejected.** Scoring a blank step in the replay. A blank claims no value, so the replay cannot tell a forgery from a loss.
- **Cost.** A run whose `metrics.jsonl` was deleted or spoilt after thinning, and which was then resumed, now fails with "lacks its score". Those scores are indeed lost.
- **Test.** tests/lab/test_forged_results.py.
