# job-imports-other-module

- **Found by** a model tester of plug-ins' files.
- **Showed:** A job imported its node's `utils.py`.
- **Cause:** Folders of libraries on `PYTHONPATH` stayed before the plug-in's own.
- **Fix:** Only the standard library comes first.
- **Test:** `test_a_module_beside_installed_ones_is_frozen_and_hides_none_beside_the_plug_in` in tests/plugins/test_imports.py.
