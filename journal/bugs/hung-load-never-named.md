# hung-load-never-named

- **Found by** a model tester.
- **Showed:** with a data plug-in that hung on the nodes, `submit` said after 324 s that no node can answer.
- **Cause:** a check may take ten times the hang limit, which is 1,200 s, and clients and peers waited 300 s. The message also gave the plain limit, whichever had run out.
- **Fix:** during a submission the node sends `100 Continue` every minute, which `http.client` skips, so clients of 0.4.0 should gain too. The message gives the limit of the block
  that hung. The tester's script got the traceback after 1,208 s. Through a node that is no keeper, with a limit of 40 s, it came after 811 s.
- **Rejected:** a longer `CHECK_S`, since a node that dies in a check would hold its client that long, and the client does not know the node's limit.
  Ending the check before 300 s would refuse sound data that is slow to load.
- **Cost:** a node that still serves HTTP, but whose disk hangs in the middle of a submission, holds that client for 45 minutes where it held it for 5.
- **Test:** `test_a_node_shows_life_during_a_long_check_and_its_client_gets_the_verdict` in tests/service/test_abandoned_checks.py, and
  `test_a_model_that_cannot_be_scored_ends_the_run_there` in tests/lab/test_true_endings.py.
