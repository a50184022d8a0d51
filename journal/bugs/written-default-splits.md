# A default that was written out made another experiment

- **Found by** a model tester. A resume was refused, and a report split the seeds.
- **Cause.** The settings of built-ins were compared as written.
- **Fix.** bundle/defaults.py finds them, for models, data, defenses and attacks. The models' keys moved to training/model_keys.py, so that reports load no PyTorch.
- **Cost.** `ignore_label = -100` still counts, since attacks ask whether it is written. Branches of two such runs stayed apart, [until later](origins-spelling-splits-branches.md).
- **Test.** `test_a_default_may_be_written_out` in tests/plugins/test_alike.py.
