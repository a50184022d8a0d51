# A machine that had joined forgot a change of keepers when its node restarted

- **Found by** a model tester, on the rebuilt change of keepers and before its release.
- **Showed.** The keepers went from 0, 1 and 2 to 2, 3 and 4, and keeper 2 died. `node --join` with the first cluster file then waited without end.
- **Cause.** It asked for its number before it read what its disk remembers of the keepers.
- **Fix.** It reads that first, and asks around while it waits.
- **Cost.** None. No format changes.
- **Test.** tests/service/test_new_keepers.py.
