# bytecode-unpins-helper

- **Found by** a model tester.
- **Showed:** Runs whose defense imported an edited helper module in a step were averaged.
- **Cause:** Python wrote its bytecode, which was taken for a write to the source.
- **Fix:** Bytecode stands for its source only when it is read.
- **Test:** `test_neither_bytecode_nor_a_namesake_in_a_temporary_folder_unpins_a_file` in tests/plugins/test_read_files.py.
