# Outputs waited on a full disk

- **Found by** a model tester, whose outputs had filled the disk themselves.
- **Showed.** The job closed with "its outputs lack whatever is still on machine K", until somebody made room there.
- **Cause.** A machine wrote its pack to its own disk before it sent it. It also downloaded its earlier pack, and linked the job's folder to read the index.
- **Fix.** The pack is made in memory, and sent from there if the disk has no room. A keeper then does not count itself towards the majority. The earlier pack and the index are read into memory too.
- **Not done.** Deleting files as they are packed would free room also on a sole keeper, but a crash would then lose them. So outputs still wait while most keepers are full, as every step does.
- **Cost.** For a moment, up to 256 MiB more memory for each of the four jobs that a node hands over at once.
- **Test.** `test_a_disk_that_stays_full_sends_each_stay_to_a_majority` in tests/service/test_outbox.py. The case of a sole keeper stays an expected failure. On real nodes, all files arrived from an ext4 image that was full to its last block.
