# The labels "1" to "5" were refused with `classes = 5`

- **Found by** a model tester, as a lead. 0.6.0 took them for words.
- **Cause.** The fix for [ignored-word-reorders-classes](ignored-word-reorders-classes.md) reads such texts as integers, and with `classes` those keep their values.
- **Fix.** They are numbered from 0 if their values do not fit, and their count does.
- **Cost.** None.
- **Test.** `test_numbers_as_text_keep_their_values_only_if_those_fit` in tests/training/test_classes.py.
