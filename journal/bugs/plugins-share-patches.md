# A plug-in's patch to a library reached other code

- **Found by** model testers of plug-ins, and listed as a known issue.
- **Showed:** a model replaced `functional.relu`, which the defense also called. The hosts had not loaded the model and `verify` had, so the run did not verify.
- **Cause:** a patch held in whichever processes had loaded its file.
- **Fix:** each plug-in has processes of its own: see [own-modes.md](../own-modes.md).
- **Guessed wrong:** that noting assignments in the file's syntax tree, and undoing them after each call, would do. That missed an entry in a library's dict
  and a helper module's patch, and a patch made once in a cached call was gone in the next.
- **Tests:** tests/plugins/test_patches.py.
