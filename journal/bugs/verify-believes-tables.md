# `verify` passed false tables, and failed true ones of 0.7.0

- **Found by** model testers, with false *best* marks, scores in the list of runs, swapped variants and a changed CSV file inside the page. An untouched sweep of 0.7.0 with two losses failed.
- **Cause.** To let old tables pass, the check skipped whatever they might lack, and told their age by a file that `fetch --all` never writes. It read only the heat tables. Yet it knew nothing of the rules that had changed.
- **Fix.** Tables are made again under each release that could read the runs (report/releases.py), and must be one release's in full. The runs' editions decide which those are, and the chain covers them. An export is also known by its files.
- **Cost.** A change to a table's rules must keep the old one behind `reported_by`.
- **Left.** Curves and PDF files [came later](verify-believes-drawings.md). A page from before 0.7.0 passes only if it is like one of 0.7.0.
- **Test.** tests/cli/test_sweep_folder.py changes every number of a page. tests/releases/test_tables.py has sweeps of both releases.
