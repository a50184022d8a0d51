# A token file of shape (1, N) was refused

- **Found by** a model tester of tasks and their numbers, with a tokenizer's output.
- **Cause.** The reader wanted exactly one axis.
- **Fix.** Axes of length 1 are dropped.
- **Cost.** None.
- **Test.** tests/training/test_token_files.py.
