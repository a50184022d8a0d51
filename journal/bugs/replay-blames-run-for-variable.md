# Under another value of a variable, `Run` called a sound run damaged

- **Found by** a model tester. A branch blamed the machine.
- **Cause.** Only `verify` asked whether a variable differs.
- **Fix.** replay/variables.py asks for `verify`, `Run` and branches.
- **Cost.** None. A branch still needs the origin's value, since the run does not store it.
- **Test.** `test_any_replay_names_the_variable_that_it_needs` in tests/plugins/test_alike.py.
- **Left.** Beside a model plug-in, a branch's refusal names the right variable of `send`, but says that the model must be kept.
