# Holding out a test set emptied a client

- **Found by** a model tester of tasks and their numbers: the run failed with a traceback.
- **Cause.** Clients were counted before rows were held out, or left out for their labels.
- **Fix.** Such a client keeps one labelled row. One that has no labelled row is not counted. Stored runs keep the flaw `loose_clients`.
- **Cost.** The test set then lacks those rows, unlike that of another split, and a note says so. If no row can be spared, the data is refused.
- **Test.** tests/training/test_clients.py.
