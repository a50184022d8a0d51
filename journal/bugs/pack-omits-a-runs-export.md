# `pack` left out an export in a run's own folder

- **Found by** a model tester, as a lead. No release had it.
- **Cause.** `pack` now takes only Turncoat's files from a run's folder, and its list of those had the page but no export.
- **Fix.** It seeks exports in each run as it does beside the runs.
- **Test.** tests/cli/test_packing.py.
