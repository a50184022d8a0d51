# Many tags of few tokens were taken for tokens

- **Found by** a model tester. 16 tags of 20 tokens gave 20 classes, and `classes = 16` was refused.
- **Cause.** The guess did not look at the spec.
- **Fix.** With fewer `classes` than tokens, the labels are tags.
- **Cost.** Without that key the guess stays. Those ids are just what 16 tokens and four signs give, and the opposite guess was an earlier bug.
- **Test.** `test_many_tags_of_few_tokens_are_tags` in tests/training/test_classes.py.
