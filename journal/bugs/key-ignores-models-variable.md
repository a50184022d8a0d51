# A used key gave the old job although a variable had changed the model

- **Found by** a model tester.
- **Cause.** A submission had no variable of its data, model or loss.
- **Fix and cost.** Those of [job-misses-models-variable](job-misses-models-variable.md).
- **Test.** `test_a_used_key_notices_it_too` in tests/service/test_checks_on_nodes.py.
