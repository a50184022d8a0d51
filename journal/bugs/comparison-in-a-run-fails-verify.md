# `verify` failed a run whose folder held a comparison with another run

- **Found by** a model tester, with `report . ../other` in a run's folder. No release had it.
- **Cause.** The new check of a run's own page and exports took each to be of that run alone.
- **Fix.** One whose `runs.csv` has several rows is passed over, with a note. A page that is of one run must still be of this one.
- **Cost.** No figure of such a comparison is checked, not even this run's. To have it checked, write it into the folder that holds all its runs.
- **Test.** tests/lab/test_forged_results.py.
