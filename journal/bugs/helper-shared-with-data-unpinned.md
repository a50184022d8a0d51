# helper-shared-with-data-unpinned

- **Found by** a model tester.
- **Showed:** The data and the loss imported one helper, which read a config. Jobs with different configs were averaged.
- **Cause:** A module runs once in a process, here under the data plug-in, whose reads are not pinned. In `simulate` the check, which pins nothing,
  likewise imported every plug-in's helpers first.
- **Fix:** A data plug-in's `import` statements pin what they read. Those of a check note it, for the bundle that the same process builds.
- **Cost:** Beside another plug-in, what a helper of the data alone reads as it is imported is pinned too, and an edit after `submit` can fail the job.
- **Rejected:** Loading the other plug-ins first, or checking in another process. Either changes the draws if a helper seeds a generator.
- **Test:** `test_what_a_helper_reads_is_pinned_though_the_data_plug_in_imports_it_first` in tests/service/test_submitted_files.py, and
  `test_what_a_helper_read_as_the_check_imported_it_is_pinned_but_not_what_it_wrote` in tests/plugins/test_read_files.py.
- **Left at the time:** A first import by `importlib`, or inside a function that the check of `simulate` calls. tests/test_known_issues.py shows the former.
- **Fixed since:** [A run holds one snapshot of its plug-ins' files](../one-snapshot.md), and [compares them as parts](../experiment-identity.md).
