# A column of words was refused for a cell like `4wd`

- **Found by** a model tester.
- **Cause.** Every cell had to start as a word.
- **Fix.** The different cells are counted, so that one word among numbers stays a mistake however often it stands there.
- **Test.** `test_a_column_of_words_becomes_one_feature_for_each`.
