# A sweep of 0.8.0 over `audit.key` ran again, and its pages showed the keys

- **Found by** a model tester. No release had it.
- **Cause.** A cell's name now has only a hash of the key, and the name is part of the hash that names the cell's folder.
- **Fix.** A cell also knows its former name, and keeps that if a run has begun under it. Pages, exports and trackers put the hash in place of a key in a stored name.
- **Wrong guess.** That the name shows only in titles and `runs.csv`. It is also among the settings.
- **Test.** tests/service/test_unkeyed_settings.py.
