# report-keeps-deleted-job

- **Found by** a model tester of the operator's tools.
- **Showed:** The report of `fetch --all` showed a deleted job as `running` for good.
- **Cause:** Entries of planned.json that the cluster no longer named were kept as they stood.
- **Fix:** Each that had not ended is asked for again, and is `deleted` if it is gone.
- **Rejected:** Dropping it. Its cell would then be ranked on the seeds that were kept.
- **Cost:** A request for each such job.
- **Test:** The last of tests/service/test_client.py.
