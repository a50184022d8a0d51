# node-deletes-a-folder-being-made

- **Found by** a test of what a node leaves alone, which failed once in a full run of the suite.
- **Showed:** a user's `runs/7-0123abcd` in a node's folder was deleted, with the file just written in it.
- **Cause:** the node looked in the moment after the folder was made. It takes an empty one with such a name for its own.
- **Fix:** it does so only once the folder has been empty for 5 s.
- **What is left:** a user's folder of that name that stays empty for longer is still removed.
- **Test:** `test_a_folder_that_has_only_just_been_made_is_nobodys_yet` in tests/service/test_folders.py.
