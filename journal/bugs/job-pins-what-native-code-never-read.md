# job-pins-what-native-code-never-read

- **Found by** a model tester.
- **Showed:** A file that native code read was replaced during a sweep. Later jobs trained with the new contents, recorded the old, and were averaged with the first.
- **Cause:** The fix of job-reads-file-as-of-its-start also took the submitted hash for a file that is only named.
- **Fix:** Such a file is pinned as it is when the job is prepared.
- **Cost:** An edit after `submit` again reaches a job that first reads the file in a step. Its bundle has what it used. tests/test_known_issues.py shows it.
- **Rejected:** Refusing a named file that has changed. Nothing tells it from a log to which an earlier job has added.
- **Test:** `test_a_file_that_is_only_named_is_pinned_as_native_code_or_a_log_has_it_by_then` in tests/service/test_submitted_files.py.
