# A crash just before the last momentum checkpoint still left it partial

- **Found by** a model tester of [the first fix](stop-cuts-last-checkpoint.md).
- **Showed:** With a crash at step 96, a mark at 100 and the end at 104, 2 of 8 inputs were never stored.
- **Cause:** The last step waited only for workers that had come to a host since the mark, or had none.
- **Fix:** It also waits for those whose parent is still being replayed.
- **Cost:** That wait, with the same limit.
- **Test:** tests/host/test_lost_marks.py.
