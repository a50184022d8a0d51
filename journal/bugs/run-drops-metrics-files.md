# run-drops-metrics-files

- **Found by** a model tester of what researchers use.
- **Showed:** `run` did not keep what a metric saved by a relative path.
- **Cause:** Only a host's bundle, known by its path, or a simulation got `scratch/`.
- **Fix:** The scorer says that it makes its run's calls.
- **Test:** `test_what_a_metric_saves_is_kept_only_when_it_first_scores` in tests/plugins/test_written_files.py.
