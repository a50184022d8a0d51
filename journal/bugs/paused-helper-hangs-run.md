# paused-helper-hangs-run

- **Found by** a model tester for the fork server, and by the test that pauses a process of every role for `simulate`.
- **Showed:** A simulation stood still for good when one of its processes was paused. So did a run whose model opens files, when its fork server was.
- **Cause:** A pause stops the clock for hangs, and only some kinds of process had somebody who replaced them.
- **Fix:** `system/pauses.py`. A host, and whoever starts a clean process, wakes any descendant that stays paused for 5 s. Workers and referees are spared, since they are only late. The scorer's own rule for pauses has gone.
- **Cost:** A thread that reads `/proc` once a second. The pause still costs those 5 s.
- **Not tried:** Answering file calls from a process of their own, which could be paused as well.
- **Test:** tests/cli/test_every_role.py.
