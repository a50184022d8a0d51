# auto-encoding-hides-difference

- **Found by** a model tester of the Python interface.
- **Showed:** A sweep over the workers' momentum had no paired difference, since `"auto"` took float32 for one value.
- **Cause:** What it took counted as a second key. So did a plug-in's `name` beside its `file`.
- **Fix:** Neither does now. The variants' titles still name the encodings, so that a reader sees the second variable.
- **Cost:** None. The choice itself is unchanged: a high momentum does make 8 bits too noisy.
- **Test:** tests/plugins/test_identity.py.
