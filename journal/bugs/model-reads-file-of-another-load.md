# model-reads-file-of-another-load

- **Found by** a model tester of plug-ins' files.
- **Showed:** The model got class centres of another seed, and stayed at chance.
- **Cause:** `load` was called last with the fixed seed that hashes its source.
- **Fix:** The run's own call comes last.
- **Test:** `test_each_model_gets_what_its_own_runs_load_wrote` in tests/plugins/test_written_files.py.
