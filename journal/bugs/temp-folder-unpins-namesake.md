# temp-folder-unpins-namesake

- **Found by** a model tester.
- **Showed:** Runs with other contents in `config.json` were averaged, if the plug-in removed a temporary folder with a file of that name.
- **Cause:** `shutil.rmtree` names files relative to an open folder, and that name was looked up in the working folder.
- **Fix:** A removed or renamed file is looked up in the folder that the call gives.
- **Test:** `test_neither_bytecode_nor_a_namesake_in_a_temporary_folder_unpins_a_file` in tests/plugins/test_read_files.py.
