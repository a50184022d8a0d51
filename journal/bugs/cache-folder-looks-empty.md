# cache-folder-looks-empty

- **Found by** a model tester of the snapshot.
- **Showed:** `.cache` looked empty to a plug-in that had listed the folder above.
- **Cause:** Any listing after one of the parent passed for a walk.
- **Fix:** The standard library's recursive walks are not shown a cache, and any other look into one is refused by name. A function that calls itself, and native code that has listed the parent, still pass for walks.
- **Test:** tests/plugins/test_links_and_walks.py.
- **Cost:** A walk that is written as a loop is refused at a cache, until `files` names it.
- **Ruled out:** Surveying caches. Every process would make a stand-in for each entry.
