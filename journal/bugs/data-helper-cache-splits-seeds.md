# data-helper-cache-splits-seeds

- **Found by** a model tester of the fix for helper-shared-with-data-unpinned.
- **Showed:** A data helper parsed a table at import, or loaded its cache. The seed that made the cache became a row of its own. 0.4.0 averaged them.
- **Cause:** What any helper reads on import is pinned, since another plug-in may share it.
- **Fix:** None was tried at the time. The fix that brought it stays, because the bug before it was a wrong mean that nobody could see.
- **Test:** `test_so_are_seeds_of_which_the_first_made_the_cache_of_a_data_helper`, an expected failure.
- **Fixed since:** [A run holds one snapshot of its plug-ins' files](../one-snapshot.md), and [compares them as parts](../experiment-identity.md).
