# job-misses-file-beside-data-path

- **Found by** a model tester of plug-ins' files.
- **Showed:** A job trained on uncorrected labels.
- **Cause:** `data.path` travelled apart from its neighbours, so they looked absent.
- **Fix:** [It lies among them](../one-snapshot.md). The first fix only [refused the job](../authors-task.md).
- **Cost:** The uploaded data is copied for each call of `load`.
- **Test:** `test_a_file_beside_the_datas_path_is_refused_by_name_until_it_travels` in tests/service/test_authors_task.py.
