# `verify` failed under another value of a variable

- **Found by** its developer, as a known issue.
- **Cause.** A run held only hashes.
- **Fix.** Replays get a variable as it was if it was unset, or the path of a held file. If another differs and recomputing fails, `verify` names it and exits with 3.
- **Cost.** Whoever verifies needs the value.
- **Test.** `test_a_run_holds_no_value_and_verify_names_the_one_that_it_needs` in tests/plugins/test_alike.py.
- **Undone.** Storing short values, which [stored a password](run-stores-lower-case-password.md).
