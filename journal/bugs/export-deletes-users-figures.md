# export-deletes-users-figures

**Found by:** a model tester of the operator's tools.

**How it showed.** An export deleted copies of its earlier files, and overwrote the researcher's own `runs.csv`.

**Cause.** That of export-deletes-own-figures. Nothing looked at what a new file would replace.

**Fix.** A file in the way that is not the last export's moves to `replaced-N/`. A refusal was weighed, but would stop every `sweep --export` into a folder of an earlier release.

**Cost.** The first export over one of an earlier release keeps that one's differing files in `replaced-1/`.

**Test.** `test_an_export_destroys_no_file_that_is_the_researchers_or_was_edited`, in tests/service/test_true_reports.py.
