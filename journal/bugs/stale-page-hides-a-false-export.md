# An earlier page kept `verify` from checking a run's export

- **Found by** a model tester, who extended a run, exported it again and changed the accuracy in `runs.csv`.
- **Cause.** The page's age was taken for that of every table in the folder. So, too, an earlier export without a page failed a sound run.
- **Fix.** Each is judged by its own age, by one rule. An export tells it by `state` and `steps` in its `runs.csv`.
- **Cost.** An export that calls itself earlier is passed over with a note, as a page is.
- **Test.** tests/lab/test_forged_results.py.
