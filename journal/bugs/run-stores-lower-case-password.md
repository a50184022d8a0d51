# A run held a password in plain text

- **Found by** a model tester. A plug-in read `smtp_password`.
- **Cause.** Short values were stored for replays, unless the name looked like a secret's.
- **Fix.** That is undone: whatever its name, a value is stored only if it is a path that the index has anyway. The hash is scrypt, salted with the name. More names of secrets get no hash either.
- **Cost.** `verify` needs the run's values again. About 50 ms for each variable that is set.
- **Test.** `test_a_run_holds_no_value_and_verify_names_the_one_that_it_needs` in tests/plugins/test_alike.py.
- **Left.** A weak password under an unlikely name can be guessed from its hash, slowly. Any record by which a report tells two runs' values apart allows that, and without one it would average them.
