# sibling-import

- **Found by** a model tester with ordinary research code.
- **Showed:** A model in two files ended in a raw `ModuleNotFoundError`.
- **Cause:** Only the plug-in's own file was copied into the run, and its folder was not on the import path.
- **Fix:** The [frozen folder](../frozen-folder.md) holds the modules that it imports.
- **Test:** tests/plugins/test_frozen_folder.py.
