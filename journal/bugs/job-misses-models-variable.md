# A job went without a model's variable that its first gradient does not show

- **Found by** a model tester, with BatchNorm's momentum.
- **Cause.** The variables of a model, a loss and the data were left to the trial, which has one training pass.
- **Fix.** They are compared as a defense's are. Only those of schedulers and libraries, such as `HF_HUB_OFFLINE`, are still left to the trial.
- **Cost.** A job is refused also if the variable changes nothing.
- **Test.** `test_a_variable_must_reach_the_node_unless_it_is_only_a_place` in tests/service/test_checks_on_nodes.py.
- **Other tests.** Those of tests/service/test_authors_task.py now read their variable from a copy of the environment, so that they still reach the trial.
