# A loop over subfolders was refused at `.cache`

- **Found by** a model tester.
- **Cause.** Only the standard walkers and recursive functions passed for walks.
- **Fix.** No listing of Python's has a hidden cache, as in 0.6.0. So no walk can meet one, however it is written. It still exists by name, and a look inside is refused.
- **Cost.** A recursive function is now refused at a visible folder with a `CACHEDIR.TAG`, which used to look empty to it.
- **Test.** `test_no_way_to_walk_meets_a_hidden_cache` in tests/plugins/test_links_and_walks.py.
- **Ruled out.** Surveying small caches. A project in a home folder would offer a hub's token to its plug-ins.
