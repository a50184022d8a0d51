# page-stops-before-the-ending

- **Found by** the test of a cancelled stall's length, which failed once in a full run of the suite.
- **Showed:** the page of a cancelled job gave its last stall's length as "unknown" until it was reloaded.
- **Cause:** the page stopped asking once the job had ended and its view had a result. A job's summary is written first, and its ending is logged only as its results are stored.
- **Fix:** a view says whether it `is_final`, and the page asks until it is.
- **Wrong guess:** that the test read the page too early. It had been made to wait, and then waited two minutes in vain.
- **Test:** `test_a_page_that_has_the_result_still_awaits_the_jobs_ending` in tests/service/test_true_pages.py.
