# files-of-loss-count-as-models

- **Found by** the property test of experiment identity.
- **Showed:** A branch with a changed module of its loss was refused for its model. By the same cause, a worker's changed file could keep its slots, and a moved loss could resume with other files.
- **Cause:** The model, the loss and the worker's step share a process, so a check puts all that they read down to the first.
- **Fix:** Among those three, a file counts for the ones that import or name it, or else for all.
- **Cost:** None.
- **Test:** tests/plugins/test_one_change.py.
