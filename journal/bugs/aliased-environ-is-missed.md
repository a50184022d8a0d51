# A variable read through another name for `os.environ` did not count

- **Found by** a model tester. Runs with other models were averaged.
- **Cause.** Only names that end in `environ` or `getenv` were known, and a check dropped all of a scheduler's variables.
- **Fix.** Assigned and imported aliases are known. A check drops only those shown to be only logged.
- **Cost.** A scheduler's variable counts if a library reads it and a settings file names it.
- **Test.** `test_which_names_in_the_code_count` in tests/plugins/test_alike.py. Also `test_a_task_that_a_check_sees_read_counts_and_not_what_python_reads_unasked` in tests/plugins/test_alike.py.
