# report-of-an-ending-job-is-400

- **Found by** a model tester of the shared cluster.
- **Showed:** A report that was asked for as its job ended answered 400, with a path of the node.
- **Cause:** The node removed the job's live folder while another process read it. Views, proofs and archives had the same race, and could have read half a folder.
- **Fix:** Every request gets a job's folder from one function, which holds it until the answer is made. A deletion waits for nobody, and its reader gets 503. Errors name files from the node's folder on.
- **Rejected:** Only turning that error into 503. A reader that finds the manifest and no logs has no error.
- **Cost:** A live folder may stay for as long as a fetch lasts.
- **Test:** tests/service/test_racing_answers.py, which forces the order.
