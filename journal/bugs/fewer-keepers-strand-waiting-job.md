# fewer-keepers-strand-waiting-job

- **Found by** a model tester.
- **Showed:** After five keepers became three, a waiting job that needed 2.4 GB on each was said to need 4.0, and never started.
- **Cause:** A job stored its disk as a sum over the keepers of its day.
- **Fix:** It also stores their number, and is scaled when it is read (bff82e04). [change-of-keepers-alters-settings](change-of-keepers-alters-settings.md) has the rest.
- **Test:** `test_a_job_needs_as_much_on_each_keeper_as_before` in tests/service/test_new_keepers.py.
- **Left:** A job from before a change that 0.8.0 made keeps its wrong booking. It is an expected failure in the same file.
