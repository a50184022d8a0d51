# old-job-loses-its-variable

- **Found by** the check of release 0.8.0, and again by a model tester.
- **Showed:** After an upgrade, a running and a waiting job of 0.7.0 finished with a plug-in's default, since the nodes lacked a variable.
- **Cause:** Such a job has only the value's hash, which was compared at its submission and never again.
- **Fix:** Each process of a job compares the hashes before it loads a plug-in, as it does the libraries' versions. Variables that were unset, or led to held files, are restored as in a replay.
- **Cost:** A hash of about 50 ms for each such variable and process. A job that no node can take fails, with the variable's name. That also holds if a plug-in only logs the value.
- **Test:** tests/spec/test_jobs_of_0_7_0.py.
- **Left:** A waiting job has no record of a variable that only the nodes had.
