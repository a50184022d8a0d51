# late-upgrade-loses-outputs

- **Found by** a model tester of [the new hand-over](../job-outputs.md), which had caused it.
- **Showed:** A machine that was upgraded after a job of 0.8.0 had ended deleted that job's outputs. The reason was empty.
- **Cause:** Only the machine itself made such files due, and only while the job was live. The upgrade had been tried only with all machines back in time.
- **Fix:** Before a scheduler scores such a job, it makes an earlier stay due from every machine. A machine settles that once all its files of the job are in a stay, also after the end.
- **Cost:** Such a job names any machine that is away at its end, even one that never ran it. Jobs have one more field.
- **Test:** `test_a_job_that_an_earlier_release_started_awaits_every_machine_also_after_its_end` in tests/service/test_outbox.py.
- **Left:** If a scheduler of 0.8.0 closes the job, its reason names a machine that was away, whose files then never arrive. A disk that was lost before the upgrade is not named.
