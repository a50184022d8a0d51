# Windows of pure padding gave a loss and a gradient of zero

- **Found by** a model tester of public bug reports: under `median`, a clean run learnt nothing.
- **Cause.** Token files lacked the filter that arrays have.
- **Fix.** Such windows are left out as the file is read, so shards, the root set, trials and the test set all lack them. Stored runs keep the flaw `raw_token_files`.
- **Rejected.** A list of usable rows, which every reader of the examples would have to heed.
- **Cost.** With `ignore_label`, one more pass over the file. If windows are left out, a temporary copy of the others.
- **Test.** tests/training/test_token_files.py.
