# dist-info-unfreezes-modules

- **Found by** a model tester of the clients.
- **Showed:** Two defenses were averaged, and a sound run failed `verify`.
- **Cause:** One `.dist-info` made a whole folder count as installed.
- **Fix:** Only what a `RECORD` lists is installed. The rest is frozen, and cannot be read where it lies.
- **Test:** `test_a_module_beside_installed_ones_is_frozen_and_hides_none_beside_the_plug_in` in tests/plugins/test_imports.py.
