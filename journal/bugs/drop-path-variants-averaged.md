# A variable whose name ended in PATH never counted

- **Found by** a model tester. Runs with two values of `DROP_PATH` were averaged.
- **Cause.** The pattern for search paths took any such name.
- **Fix.** It takes `PATH` alone. Other search paths are absolute, or belong to Python or the loader.
- **Cost.** A relative `SAVE_PATH` counts, as `SAVE_DIR` did.
- **Test.** `test_which_names_in_the_code_count` in tests/plugins/test_alike.py.
