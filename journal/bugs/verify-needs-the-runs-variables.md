# `verify` failed under another value of a variable

- **Found by** its developer, as a known issue.
- **Cause.** A run held only hashes.
- **Fix.** It now holds what a hash without a salt, or its index, gives away anyway: that a variable was unset, a number, a word of up to eight characters, or the path of a held file. Replays get those.
- **Cost.** Such values can be read in a shared run.
- **Test.** `test_a_run_verifies_under_another_value` in tests/plugins/test_alike.py.
- **Left.** A longer value may be private, so `verify` still needs it.
