# upgraded-sweep-phantom-cells

**Found by:** a model tester of the operator's tools.

**How it showed.** A cancelled job of 0.5.0 got a cell of its own.

**Cause.** Its stand-in took the edition of the release that had prepared its siblings.

**Fix.** A planned job has its own edition.

**Cost.** None.

**Test.** `test_a_job_of_an_earlier_release_that_never_began_has_that_releases_flaws`, in tests/service/test_true_reports.py.
