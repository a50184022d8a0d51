# delete-takes-closing-job

- **Found by** a model tester of the clients.
- **Showed:** `DELETE` took a cancelled job whose results were still being stored.
- **Cause:** It went by the job's state, which is `cancelled` at once.
- **Fix:** It answers 409 until the job has closed. `turncoat delete` and `Client.delete` wait for that, so a cancel followed by a delete still works.
  While most keepers have no room the job can still be deleted, since it could never close, and nothing else may free any.
- **Cost:** A program that speaks HTTP itself must repeat the request.
- **Test:** `test_a_cancelled_job_is_deleted_only_once_its_results_are_stored` in tests/service/test_client.py.
