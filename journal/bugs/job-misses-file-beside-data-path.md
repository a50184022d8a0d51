# job-misses-file-beside-data-path

- **Found by** a model tester of plug-ins' files.
- **Showed:** A job trained on uncorrected labels.
- **Cause:** `data.path` travels apart from its neighbours, so they look absent.
- **Fix:** [The node compares its task with the author's](../authors-task.md), refuses the job, and names the file that only the author read.
- **Test:** `test_data_that_lacks_a_file_beside_its_path_is_refused_with_that_name` in tests/service/test_authors_task.py.
- **Wrong guess:** The node first counted what the author's check had read as its own reads, and so named nothing.
