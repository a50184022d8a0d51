# A job's `load` was refused at a cache, and silently missed what lay in other tools' folders

- **Found by** model testers. The first took only a saved notebook.
- **Cause.** The job's copy lacks the entries of such folders, and the kind of folder was taken to say whether that matters.
- **Fix.** A walk finds them all empty, and the check notes which. If there are any, `submit` also calls `load` in the real folder, behind a shadow. It refuses only if the data differ, and names the folders. Without a check by the author, a node still refuses a cache.
- **Cost.** One more call of such a `load` in `submit`, and another before a refusal.
- **Test.** `test_a_job_is_refused_only_if_its_load_misses_something_in_a_tools_folder` in tests/plugins/test_links_and_walks.py.
- **Ruled out.** Matching the walk's pattern against the real folder. A `load` may filter what it finds, and NumPy's own tests have `.npz` files.
