# job-lacks-what-load-writes

- **Found by** a model tester of plug-ins' files.
- **Showed:** A job's model did not find the file that `load` had written, and ended at 45% in place of 98%.
- **Cause:** `load` wrote into its own copy of the folder.
- **Fix:** The other plug-ins get what the latest `load` has left in its copy. No `load` gets another's.
- **Test:** `test_a_jobs_model_gets_what_load_writes_and_the_authors_folder_does_not` in tests/service/test_authors_task.py.
