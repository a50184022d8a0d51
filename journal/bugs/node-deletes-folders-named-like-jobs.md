# node-deletes-folders-named-like-jobs

- **Found by** a model tester of the operator's tools.
- **Showed:** A new node deleted a user's `runs/1-20261130`.
- **Cause:** It knew its own folders by their names, and a date is eight hexadecimal digits.
- **Fix:** Such a folder must also be empty, or hold a host's log, bundle or log of faults.
- **Rejected:** A marker file. Folders of earlier releases have none, nor has one that a host makes again after a wipe.
- **Cost:** None.
- **Tests:** the first two in tests/service/test_folders.py.
