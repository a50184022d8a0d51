# job-refused-for-absent-hub-token

- **Found by** a model tester of plug-ins' files.
- **Showed:** A job was told to add a token file that did not exist.
- **Cause:** `HF_HOME` is readable entry by entry, so an absent one counted as the author's.
- **Fix:** What that folder lacks is simply absent.
- **Cost:** None.
- **Test:** `test_a_node_asks_for_the_authors_hub_files_and_reads_its_own_if_those_cannot_travel` in tests/service/test_authors_task.py.
