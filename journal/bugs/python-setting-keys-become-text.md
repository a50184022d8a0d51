# python-setting-keys-become-text

- **Found by** a model tester of experiment identity.
- **Showed:** Class weights given as `{0: 0.01}` had no effect.
- **Cause:** Every key was turned into text.
- **Fix:** A plug-in's setting with any other key is refused, since TOML and JSON cannot hold it.
- **Cost:** Such a dict must be given as pairs, or with text as keys.
- **Test:** tests/spec/test_exact_values.py.
