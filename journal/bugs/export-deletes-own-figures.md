# export-deletes-own-figures

**Found by:** a model tester of what researchers use.

**How it showed.** A second export deleted the researcher's `table.csv` and `run1-accuracy.pdf`.

**Cause.** It guessed by patterns what the last export had written.

**Fix.** An export records its files' hashes, and deletes only a file that still has its recorded hash (report/own_files.py).

**Cost.** Exports of earlier releases have no record, so their stale files stay.

**Test.** `test_an_export_destroys_no_file_that_is_the_researchers_or_was_edited`, in tests/service/test_true_reports.py.
