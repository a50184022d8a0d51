# old-tagger-cannot-branch

- **Found by** a model tester of the fixes to wrong numbers.
- **Showed:** A branch that named a copy of its data was refused for its number of parameters.
- **Cause:** `tags_as_tokens` and `guessed_channels` went with the data, but decide the model's shape.
- **Fix:** They go with the model. A new `data.channels` still takes effect.
- **Cost:** None.
- **Test:** tests/plugins/test_identity_across_releases.py.
