# repeat-keeps-threads

- **Found by** `test_a_model_that_asks_for_threads_runs` in tests/plugins/test_first_lines.py, on an Intel processor.
- **Showed:** a model that sets the number of threads in `forward` was refused as not repeating itself.
- **Cause:** the second pass began with the threads that the first had set, and the bits depend on them.
- **Fix:** both passes begin with the same number.
