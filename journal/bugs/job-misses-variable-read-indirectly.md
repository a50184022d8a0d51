# A job went without a variable that was read through a parameter or a library

- **Found by** a model tester.
- **Cause.** `submit` made its check only if it found a lookup with a computed name.
- **Fix.** It checks if the code or settings have any word that asks the environment, or the name of a variable that is set. Code that passes `os.environ` on is taken to compute names, so calls that no check makes count too, also in local runs. A submission that is too large for all that the check read keeps its variables.
- **Cost.** `submit` takes some seconds more for a plug-in that reads any variable.
- **Test.** `test_so_is_one_whose_variable_only_a_check_sees` in tests/service/test_checks_on_nodes.py.
