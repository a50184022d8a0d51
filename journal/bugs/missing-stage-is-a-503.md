# missing-stage-is-a-503

- **Found by** a model tester who followed the manual as a researcher would.
- **Showed:** A submission that lacked a first stage's file got 503, which clients retry.
- **Cause:** Only the `file` of a whole table was checked as the spec was read.
- **Fix:** A stage's is checked by the same function.
- **Cost:** None.
- **Test:** tests/plugins/test_stray_state.py.
