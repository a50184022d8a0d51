# folders-have-no-dates

- **Found by** a model tester of the snapshot.
- **Showed:** The newest folder by `getmtime` was another than on the disk.
- **Cause:** Only files' dates were frozen.
- **Fix:** The index has those of folders, and of whatever a check saw a plug-in find elsewhere. The copy's folders get them once they are filled.
- **Test:** tests/plugins/test_links_and_walks.py.
