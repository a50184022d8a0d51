# lazy-tensor-differs-in-scorer

- **Found by** a model tester who followed the manual as a researcher would.
- **Showed:** A model that drew a projection in its first pass trained to a loss of 0.06, scored 16%, and verified.
- **Cause:** The check took what is set only once for a cache. The scorer's first pass has another seed and batch than the workers'.
- **Fix:** The check scores one batch in two forks, of which one has first trained on another (training/stray_state.py). A difference is refused, with the attribute's name.
- **Cost:** Three passes in the check. State that only a later pass or a rare batch sets is not seen.
- **Test:** tests/plugins/test_stray_state.py.
