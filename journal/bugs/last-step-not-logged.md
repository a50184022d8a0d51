# last-step-not-logged

- **Found by** a model tester.
- **Showed:** In 4 of 83 short jobs on a busy cluster, the logs of one to four honest workers ended one step early.
- **Cause:** A worker hears of a step with its next request, so only its host's farewell tells it the last. The node killed the host 5 s after the job's end, and the host deleted files first, and gave up on workers after 2 s without news. Which limit struck in those jobs is not known: 20 jobs on overloaded cores met neither. Each does so when a host or a worker is held up on purpose.
- **Fix:** The farewell comes first, and lasts while a worker computes or waits for a core or the disk. The node waits for it, and then syncs the logs.
- **Test:** tests/service/test_last_step.py.
