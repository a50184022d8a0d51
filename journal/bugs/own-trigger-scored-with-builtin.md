# A plug-in's backdoor was scored with the built-in trigger

- **Found by** a model tester of public bug reports: 2% for a backdoor that worked in 98% of cases.
- **Cause.** A subclass replaced `poison`, and the scorer planted the parent's trigger.
- **Fix.** One hook, `with_trigger`, both plants and scores, and any attack may define it. A subclass that plants in another way gets no rate, and a note.
  Stored runs keep the flaw `built_in_trigger`.
- **Rejected.** Scoring what `poison` does to the test set: it may shuffle or add rows, and the rate would again be wrong in silence. The name `trigger`:
  plug-ins are likely to have a helper or a key of that name.
- **Test.** tests/attacks/test_backdoor.py.
