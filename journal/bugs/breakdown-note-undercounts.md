# The note on the breakdown point missed steps with absent inputs

- **Found by** a model tester. It said 19 steps in place of 39.
- **Cause.** Every step was held to the point of a full draw.
- **Fix.** Each is held to that of its admitted inputs, also with full participation. Stored summaries keep their words under the flaw `fixed_breakdown`.
- **Cost.** None.
- **Test.** tests/lab/test_few_attackers.py.
