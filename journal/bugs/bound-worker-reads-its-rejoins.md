# A run with a model plug-in stalled in its second step

- **Found by** a test of a model and a defense plug-in, before any release.
- **Showed:** `malformed input from workers 1, 3, 4, 5, 6`, for good. Their rejoins were missing from the log too.
- **Cause:** a worker is bound to its model's files, and opened `rejoins.jsonl` for reading as well as appending. The refusal was
  charged to the model's next call. Referees keep no log, so they found nothing wrong.
- **Fix:** a worker only appends there, and its host ends a torn line as it starts.
- **Test:** `test_a_model_is_loaded_in_no_process_that_applies_the_steps` in tests/plugins/test_own_processes.py.
