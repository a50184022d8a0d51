# A report averaged a run of 0.6.0 with its repeat, though their plug-ins saw other listings or links

- **Found by** a model tester. 47% and 93% became one cell of 70%.
- **Cause.** Sorted listings, true dates and kept links came after 0.6.0, and were no part of a run's identity.
- **Fix.** A `Part` has its `view`, if its code lists folders, asks for dates, or resolves a link that it names.
- **Cost.** Such runs are apart also if the plug-in sorted, and so saw the same. So are a metric's figures, and branches.
- **Test.** `test_a_run_of_0_6_had_another_view_of_its_files` in tests/plugins/test_identity_across_releases.py.
