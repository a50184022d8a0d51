# Deleting one job of a sweep ended the following and tracking of all

- **Found by** a model tester.
- **Cause.** `follow --all`, its tracker, `fetch --all` and `delete --all` went by a list of jobs that they had taken before, and stopped at the first that was gone.
- **Fix.** Each goes on with the others. `follow` names the deleted job, and exits with 1.
- **Test.** tests/service/test_fetch_all.py.
