# A client believed another program's 404

- **Found by** a model tester, in [the fix for strangers' refusals](stranger-refuses-a-valid-token.md).
- **Cause.** Any error but 401 was believed if its JSON had an `error`.
- **Fix.** On loopback, one without a cluster's name counts only if that address also lists machines, as a node of 0.8.0 does, or if most addresses give one.
- **Cost.** One more request for each refusal by a node of 0.8.0.
- **Test.** tests/service/test_strangers.py.
