# slow-scorer-loses-points

- **Found by** the project's own records (known bug 11), and again by a model tester as `new-scorer-finds-models-thinned`.
- **Showed:** A run whose scoring lagged lost points of its curves. After a restart of the scheduler, a job of 90 steps lacked 35 of its 45.
  A `run` or `simulate` that was killed while its scorer lagged lost them too.
- **Cause:** The store thinned without asking how far the scoring had got, and all at once at a run's end. The models that were due
  lived only in the scorer.
- **First try:** A file beside the scorer's memory. It helped a slow scorer, and went with one that died.
- **Fix:** The key `scored` in etcd says how far the metrics are safe. For a job it is written in the transaction that names the saved logs,
  or closes the job. Keepers thin nothing that later steps need, and label a copy `ended` only once it is scored. The scorer holds no models.
- **What bounds the disk:** The leader holds back its commit when it is too far ahead (ledger/backlog.py). A refusal by the keepers was
  rejected, since the leader tries those again only after a wait that doubles. A job that waits for a scorer that keeps crashing fails
  after five tries, as it did at its end, and a `run` stops. A run without the key is neither held nor kept until its next scorer writes it.
- **Cost:** A run goes at its scorer's pace once it is 100 to 1,000 steps ahead, and `simulate` once it is 10 ahead, or in both cases by what
  fits in `aggregates_mb` if that is more. At 2M parameters a keeper is asked for about 1.4 GB more. `run` syncs two files and writes one key a second.
- **Tests:** tests/ledger/test_backlog.py, tests/cli/test_late_scores.py, and
  `test_a_running_job_fails_only_if_it_waits_for_a_scorer_that_keeps_crashing` in tests/service/test_scheduler.py.

## Why the wait does not go by the free disk

A run waits only once its backlog fills the disk that was set aside for it, which is never less than `aggregates_mb`. With the default
and aggregates of 100 kB that is 10,000 steps. The free disk beyond it is not the run's: on a cluster it holds the other jobs' reservations, and
taking it would stall them all. Nor would the results come sooner, since a run ends only when it is scored. So the wait is this fix's cost, and no
bug of its own. Whoever has the disk raises `aggregates_mb`, and it is then set aside.
