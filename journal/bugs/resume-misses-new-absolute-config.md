# A resume missed a variable that newly named a config by an absolute path

- **Found by** a model tester. The command gave the default's result, and `verify` failed the sound run.
- **Cause.** An unset variable and an absolute path had one hash, and a replay kept such a path.
- **Fix.** A variable that was unset has changed if it now leads to a file, or to a folder with entries. A replay unsets it. `HOME` and the like are exempt from both.
- **Cost.** Newly naming a folder of logs refuses a resume too, until the variable is unset.
- **Test.** `test_so_does_one_that_is_newly_set_and_a_replay_goes_without_it` in tests/plugins/test_alike.py.
