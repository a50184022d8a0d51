# removal-stops-scheduler

- **Found by** a model tester of machines that join and leave. A model reviewer listed the rest of its family.
- **Showed:** After a job's only machine was removed, no job started or closed, and the office went round the keepers.
- **Cause:** With no machine left, `MachinePool.mend` divided by their cores. Nothing stood between one job's error and the scheduler's round. On a node, one job's error skipped
  the later jobs, or ended in a future or a thread that nobody read.
- **Fix:** The division is not reached. And each job's turn has a border (`JobFailures`): its error is logged once and shown as its reason. Planning takes all jobs at once, so after an error
  the line is bisected, and the first job with which it fails is left out. A supervised process whose start raises is tried again, and says why.
- **Cost:** While a job cannot be planned, a round plans about a dozen times.
- **Tests:** the first three in tests/service/test_job_errors.py, and `test_an_unforeseen_error_before_a_start_is_shown_and_tried_again` in test_supervision.py.

A border around a failing start was not enough: the job still took its machine's one place for a start in every round. It now sits out for 5 s.
