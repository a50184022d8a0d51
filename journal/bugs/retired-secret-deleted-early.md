# retired-secret-deleted-early

- **Found by** a reading of the rotation of keys.
- **Showed:** If `keys/retired` is deleted before a job that was begun under it ends, that job's hosts cannot start there. The reason given was that of
  `turncoat run`, and named a file that never existed.
- **Cause:** One message served both. The workers' keys cannot be had without that secret, so the wait itself is right.
- **Fix:** The message names `keys/retired`. The host is tried again, so the job goes on once the folder is back.
- **Test:** `test_a_job_whose_retired_secret_is_gone_says_where_it_belongs_and_goes_on_once_it_is_back`, in tests/ledger/test_identity.py.
- **Cost:** None.
