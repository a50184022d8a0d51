# old-clients-job-takes-oldest-file

- **Found by** a model tester of the operator's tools.
- **Showed:** A job from a client of 0.6.0 started from the oldest checkpoint.
- **Cause:** That client sends no dates.
- **Fix:** Its submission is refused if its code asks for dates.
- **Cost:** A library or a program that asks is not noticed.
- **Test:** `test_a_plug_in_that_asks_for_dates_is_refused_from_a_client_that_sends_none` in tests/service/test_checks_on_nodes.py.
