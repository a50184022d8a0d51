# With f = 1, Bulyan's last pick was the lowest id

- **Found by** a model tester of public bug reports.
- **Cause.** The last turn has three rows and m − f − 2 = 0 neighbours, so all scores were 0.
- **Fix.** That turn counts one neighbour, as Flower does. It is taken apart from the kernel, whose windows only shrink, and so is written once for
  doubles and integers. Stored runs keep the flaw `last_pick_by_id`.
- **Test.** `test_bulyans_last_pick_is_no_far_row_whatever_its_id`. The plain reference in tests/defenses/plain.py had the same mistake.
