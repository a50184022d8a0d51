# empty-return-discards-replay

- **Found by** a model tester.
- **Showed:** A machine returned with an empty disk while the others replayed its momenta. They gave that up, and it began again. Its workers were in no step for 36 s, against 21 s. This was seen once.
- **Likely cause:** `is_useful` in host/copies/copy_server.py ends a replay of over 5 s for any new host, without asking what that holds.
- **Fix:** None has been tried.
- **Test:** `test_a_long_replay_goes_on_when_a_machine_returns_without_copies` in tests/host/test_known_stalls.py, an expected failure. A fix must also give a copy to the returning holder in test_recovery.py, which expects the replay to end.
