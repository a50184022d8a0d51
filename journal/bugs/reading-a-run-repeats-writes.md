# reading-a-run-repeats-writes

- **Found by** a model tester of the clients.
- **Showed:** `Run.inputs`, `Run.state_dict` and `--from` cut a saved history short.
- **Cause:** Only `verify` said that it replays.
- **Fix:** A process replays unless it was told that it makes the steps of that very bundle.
- **Test:** `test_no_replay_repeats_what_a_model_saves` in tests/plugins/test_own_files_are_safe.py.
- **Left at the time:** A run's own replays, on a resumption or for a lost parent, still repeat writes.
- **Fixed since:** [writes-are-repeated](writes-are-repeated.md).
