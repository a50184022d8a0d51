# verify-passes-blanked-final-score

- **Found by** a model tester.
- **Showed:** A sound run with its last scores blanked and the ending `diverged` passed `verify`, and gave a rival defense a loss of ∞.
- **Cause:** Only logged scores were repeated, and a missing loss was taken as proof of an overflow.
- **Fix:** A run with a result needs its last score, and every score that was due (05e7db9d). [verify-believes-endings](verify-believes-endings.md) has the rest.
- **Test:** `test_a_blanked_last_score_does_not_pass_for_an_overflow` and `test_no_score_can_be_blanked` in tests/lab/test_forged_results.py.
