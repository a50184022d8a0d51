# check-shows-files-as-broken-links

- **Found by** a model tester of the snapshot.
- **Showed:** In a check, `copytree` failed on a plain file, and `fsspec` found no weights.
- **Cause:** The fix for links made `readlink` deny a check's own links, while `os.scandir` still showed them.
- **Fix:** Its entries show the researcher's links and no others. So `rglob` also enters no linked folder that a script would skip.
- **Test:** The cells "listed links" of tests/plugins/test_same_files.py.
- **Left:** A native listing or `lstat` still shows the copy's own kinds.
