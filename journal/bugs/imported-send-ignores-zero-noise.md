# imported-send-ignores-zero-noise

- **Found by** a model tester of public bug reports.
- **Showed:** `worker.noise = 0` was accepted, and an imported `send` added its default noise.
- **Cause:** Only a definition at the top of the named file was looked at.
- **Fix:** The name is followed through imports, assignments, wrappers that pass on `**settings`, and base classes. That holds for `load`, `update` and attacks too. A function that a factory makes is still not seen.
- **Cost:** The imported files are parsed, if a key is written at its default.
- **Test:** tests/spec/test_shadowed.py.
