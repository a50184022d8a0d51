# A job went without a variable whose name was put together

- **Found by** a model tester. It finished with the default.
- **Cause.** A submission had only the names in the code.
- **Fix.** It also has those that the author's check saw read. `submit` makes that check whenever a plug-in computes a name.
- **Wrong guess.** That it always made one. The tester's script showed that a defense alone got none.
- **Cost.** Such a job is refused unless the nodes have the same value.
- **Test.** `test_so_is_one_whose_variable_only_a_check_sees` in tests/service/test_checks_on_nodes.py.
