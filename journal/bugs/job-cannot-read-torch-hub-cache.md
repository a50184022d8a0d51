# job-cannot-read-torch-hub-cache

- **Found by** a model tester of plug-ins' files.
- **Showed:** A job was refused with a `PermissionError`.
- **Cause:** Hub files did not travel, and the links to the node's cache led where the job could not read.
- **Fix:** They travel, and a check may read the node's cache if they do not fit.
- **Cost:** Larger uploads.
- **Test:** `test_a_node_asks_for_the_authors_hub_files_and_reads_its_own_if_those_cannot_travel` in tests/service/test_authors_task.py.
