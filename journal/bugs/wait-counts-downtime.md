# wait-counts-downtime

- **Found by** reading the code, after a model tester's lead that `wait_s` makes no sense. It was not shown on a cluster, and may not be what the tester saw.
- **Shows:** a job of 10 s is expected to take 10 hours, if the last of its kind finished across an outage that long.
- **Cause:** `Experience` takes a finished job's time as `ended - started`. An outage adds no turn, and the two dates may be of two clocks.
- **Fix:** Dates that exceed twice the time of its median steps, and five minutes, give way to those steps.
- **Cost:** A slow job that is too short to have a measured speed, or has moved, teaches the queue nothing.
- **Test:** `test_a_night_for_which_the_cluster_was_down_is_not_expected_of_the_next_job` in tests/service/test_demand.py.
