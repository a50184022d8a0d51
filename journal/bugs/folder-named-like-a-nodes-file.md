# folder-named-like-a-nodes-file

- **Found by** a model tester, as the trigger of [accepted-job-is-prepared-for-ever](accepted-job-is-prepared-for-ever.md).
- **Showed:** A submission with a folder named `checked.json` was accepted, and its job then failed.
- **Cause:** The check compared the reserved names only with whole paths of files.
- **Fix:** It compares them with the first part of every path, of files and of empty folders, and refuses the submission.
- **Cost:** None.
- **Test:** `test_a_folder_with_the_name_of_a_nodes_own_file_is_refused` in tests/service/test_checks_on_nodes.py.
