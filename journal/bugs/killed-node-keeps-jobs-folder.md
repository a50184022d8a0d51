# killed-node-keeps-jobs-folder

- **Found by** a model tester of the operator's tools.
- **Showed:** A node that was killed while it deleted a host's folder kept the rest for good.
- **Cause:** The files that mark the folder as a job's could go first.
- **Fix:** The bundle goes last, under the name `bundle.partial`, which is such a mark too.
- **Cost:** None.
- **Test:** tests/service/test_clearing_away.py.
