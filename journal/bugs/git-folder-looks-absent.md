# git-folder-looks-absent

- **Found by** a model tester of what researchers use.
- **Showed:** `cat .git/HEAD` found nothing, and the run went on with other settings.
- **Cause:** `.git` counted as something that tools only probe for.
- **Fix:** The folder is there, and finding a file in it fails by name.
- **Cost:** A plug-in that runs `git` only for its log fails too.
- **Test:** `test_a_repository_does_not_look_absent_and_stops_no_walk` in tests/plugins/test_same_files.py.
