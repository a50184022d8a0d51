# job-takes-nodes-hub-weights

- **Found by** a model tester of plug-ins' files.
- **Showed:** A job ended at 0% where `simulate` gave 100%.
- **Cause:** The node took weights from its own cache, which had another revision.
- **Fix:** [The author's files travel](../one-snapshot.md). The first fix only [refused the job](../authors-task.md), as is still done if they are too large.
- **Cost:** Larger uploads, and one more check in `submit`.
- **Test:** `test_a_job_gets_them_on_a_node_without_the_authors_disk` in tests/plugins/test_same_files.py.
