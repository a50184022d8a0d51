# job-takes-nodes-hub-weights

- **Found by** a model tester of plug-ins' files.
- **Showed:** A job ended at 0% where `simulate` gave 100%.
- **Cause:** The node took weights from its own cache, which had another revision.
- **Fix:** [The node compares its task with the author's](../authors-task.md), refuses the job, and names the cached files.
- **Test:** `test_another_model_is_refused_by_name` in tests/service/test_authors_task.py.
- **Left:** A hub's files still do not travel.
