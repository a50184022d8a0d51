# absent-machine-fills-keepers

- **Found by** comparing the estimate of disk with what keepers hold.
- **Showed:** While a machine's workers are away, keepers hold up to 850 aggregates where 150 were booked. A disk that this fills stalls every job, and only a new step could have freed it.
- **Cause:** The window for replays had no regard for room, unless hosts held it too.
- **Fix:** A keeper without room for 50 more aggregates beside its reserve cuts the window to its usual length.
- **Rejected:** booking 850. That is 200 GB a keeper at 60M parameters, for a rare case.
- **Cost:** If that machine's momentum is then lost, it is replayed from the last momentum checkpoint. So the short replay is promised only while there is room: the alternative is to commit nothing.
- **Test:** the last of tests/ledger/test_window.py. tests/cli/test_borrowed_room.py shows on a real run that the longer replay gives the same bits.
