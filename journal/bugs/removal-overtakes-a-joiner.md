# A job moved to a keeper, although its machine's replacement had joined

- **Found by** `test_machines_come_and_go_under_a_job_that_keeps_its_bits`, now and then. d8503336 made the test wait, and left the product as it was.
- **Showed:** `machine remove` came just after `--join`, as the manual advises. The job went to a keeper, or kept one machine fewer, for good.
- **Cause:** A machine gets work only once every node has reported that it knows it. The scheduler did not wait for that.
- **Fix:** While a joined machine is up and not yet known to all, a job stays on a removed machine that works. A dead one is left at once.
- **Cost:** Such a removal takes one round of reports longer, or until a node that has just died counts as down.
- **Rejected:** Waiting for any unknown machine. One that was appended to only some cluster files may stay unknown for ever.
- **Test:** tests/service/test_come_and_go.py, `test_a_job_on_a_removed_machine_that_works_waits_until_all_have_heard_of_a_joiner`. The first test has lost its wait.
