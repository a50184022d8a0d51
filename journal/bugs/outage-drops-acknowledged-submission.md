# outage-drops-acknowledged-submission

- **Found by** a model tester of the keepers and their disks.
- **Showed:** A network outage of 15 minutes just after an acknowledgement deleted the submission from every disk.
- **Cause:** Blobs were collected by their age and a stale copy of the queue.
- **Fix:** A keeper removes a blob only after it has raised the fence and read the whole queue again. A fresh reading alone was the first plan, and is too little: a paused writer can name a blob after any reading. See [job-files.md](../job-files.md).
- **Cost:** Two reads of etcd for each write that names blobs.
- **Test:** tests/service/test_upkeep.py (`test_a_submission_that_this_node_has_not_read_of_is_kept_and_garbage_goes`), its first four tests. The script sets files' times back, which nothing reads any more.
