# outputs-lost-without-a-word

- **Found by** a model tester, with a removal, a kill and a wiped disk under a job.
- **Showed:** 101 to 154 of 500 files were missing, and the reason was empty.
- **Cause:** Outputs were gathered only at the end, and a job did not know where it had run or been scored. A full disk could also have them deleted, and machines that never ran the job could delay its end.
- **Fix:** [Each stay is registered and handed over](../job-outputs.md), which has the costs and the change of format.
- **Test:** tests/service/test_outbox.py and test_outputs.py.
- **What failed:** At first a removed node exited before it had deleted its own copy, which the job's deletion then never reached.
