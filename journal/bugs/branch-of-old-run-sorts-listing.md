# An unchanged branch of a run of 0.6.0 gave its plug-in another listing

- **Found by** a model tester. The branch had other models than its origin.
- **Cause.** Sorted listings, true dates and kept links came after 0.6.0, and were no part of a run's identity.
- **Fix.** The branch is refused if it keeps a plug-in that lists without sorting, asks for dates, or resolves a link that it names.
- **Cost.** Also a plug-in that only counts entries is refused. One that sorts something else passes.
- **Not taken.** Giving the branch the old view. Its new plug-ins would get the disk's order and dates of 0 too.
- **Test.** `test_a_run_of_0_6_had_another_view_of_its_files` in tests/plugins/test_identity_across_releases.py.
