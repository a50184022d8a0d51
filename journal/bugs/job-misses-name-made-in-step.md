# A job went without a variable whose name only `defend` put together

- **Found by** a model tester.
- **Cause.** No check calls a defense, and no text of the code was the whole name.
- **Fix.** If the code computes names, a variable that is set counts when it is made of the code's words, or begins with a text such as `"EXP_"`. Local runs and keys get the same.
- **Cost.** A variable that only fits by chance counts too.
- **Test.** `test_it_counts_if_it_is_set_and_made_of_the_codes_texts` in tests/plugins/test_alike.py. Also `test_so_is_one_whose_variable_only_a_check_sees` in tests/service/test_checks_on_nodes.py.
- **Left.** A resume misses such a variable if it was unset in the run. A name that a step takes from a file or a setting is missed by all.
