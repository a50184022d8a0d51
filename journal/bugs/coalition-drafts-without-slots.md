# A coalition saw what its workers would send from empty slots

- **Found by** a model tester. With momentum in a slot, `ipm` was ten times too weak.
- **Cause.** A draft had no parent, and a crafted input carried no slots.
- **Fix.** A draft starts from the parent's slots, and a striker writes its true next slots beside the false vector. Earlier runs have the flaw `empty_slots`.
  Skipping `send` would have been simpler, but shows the wrong scale where it takes signs or clips.
- **Cost.** One more gradient for each such strike, and those inputs are no longer copies of one another.
- **Test.** tests/lab/test_few_attackers.py.
