# old-clients-job-takes-oldest-file

- **Found by** a model tester of the operator's tools.
- **Showed:** A job from a client of 0.6.0 started from the oldest checkpoint.
- **Cause:** That client sends no dates, and no trial to compare with.
- **Fix:** A node refuses every new submission of a client up to 0.6.0. It knows those by their filled-in tables without `trials`, which today's client always sends.
- **A first fix** refused only code that asks for dates. That missed libraries, programs and all else that such clients leave out.
- **Cost:** Researchers must upgrade. A program that sends a run's whole spec by HTTP adds `"trials": []`.
- **Test:** `test_a_client_of_an_earlier_release_is_refused` in tests/service/test_checks_on_nodes.py.
