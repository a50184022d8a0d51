# One input too many was stored for a momentum checkpoint

- **Found by** a model tester of the steps.
- **Showed:** A worker sent the same bytes before and after a mark, but others at it. After a crash those bytes were stored too.
- **Cause:** A recovered parent took its date from its copy, which may be of an earlier sending.
- **Fix:** If a copy dates from before the last mark, the records since then say when that worker was last admitted.
- **Cost:** Such a recovery reads one record more, or up to 800 for a worker who has long been absent.
- **Test:** `test_bytes_that_were_sent_on_both_sides_of_a_mark_verify_after_a_crash_and_are_not_stored` in tests/cli/test_thinning.py. Its earlier form expelled the worker before the mark, and so never met its case. It now asserts that it does.
