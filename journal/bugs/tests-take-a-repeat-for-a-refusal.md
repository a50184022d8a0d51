# tests-take-a-repeat-for-a-refusal

- **Found by** CI, once.
- **Showed:** In tests/service/test_table.py, `end_all` returned False for jobs that nobody else had changed.
- **Cause:** The test was wrong. A write that etcd has not answered after 0.1 s is sent again. The repeat finds the first one's write, and its refusal may arrive first. `QueueTable` says so, and its callers look at the copy afterwards. With etcd paused for 0.45 s at each write, 7 of 12 runs of such tests failed. Other tests assumed that a call takes under 3 s, or that no repeat of a write arrives after a later deletion.
- **Fix:** Tests that strike no member use the fixture `patient_etcd`, with which their own process waits two minutes and sends nothing twice meanwhile.
- **Cost:** Those tests no longer meet repeats by chance, so one now makes them on purpose.
- **Test:** The same pauses now fail none of 12 runs, nor does one of 4 s. `test_a_write_whose_repeat_answers_first_reports_failure_and_shows_in_the_copy` in tests/service/test_table.py.
- **Left:** Tests that strike members keep the product's limits, and some of their calls would fail if etcd stood still for 3 s.
