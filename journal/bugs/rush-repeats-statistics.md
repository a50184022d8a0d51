# `rush` went on reporting its old statistics

- **Found by** a model tester. A running mean went to 1.5 in place of 1.
- **Cause.** It copies its last input, with the report.
- **Fix.** It clears the report, as is done for a plug-in that does the same. Its slots stay, as in a step that it misses. The flaw is `loose_statistics`.
- **Cost.** None.
- **Test.** tests/training/test_statistics.py, `test_half_of_the_inputs_have_no_say_without_a_pass_even_without_audits`.
