# `fetch --all` left out a job that failed in its first step, with its outputs

- **Found by** a model tester.
- **Cause.** The command asked for a committed step, where the node serves any job that has started.
- **Fix.** It asks what the node does.
- **Test.** tests/service/test_fetch_all.py.
