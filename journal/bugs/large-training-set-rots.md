# large-training-set-rots

- **Found by** the developer of [bundle-rots-under-a-host](bundle-rots-under-a-host.md), which left it open.
- **Showed:** Rot in a training set of over an eighth of the free memory failed the job, or committed a step that never verifies.
- **Cause:** Such an array stayed mapped, so each batch came unchecked from the disk.
- **Fix:** The fork server hashes it in blocks of 16 KiB as it loads it. A batch is gathered from blocks that are read and checked anew. A process
  that meets a changed or unreadable one kills the fork server and gives no answer. The host then starts again on a mended bundle.
- **Test:** tests/host/test_rotting_bundle.py. Its expected failure asked for the same inputs from one rotten copy, which nothing can give. Now one
  test asks for the same bits from sound data, and one for no answer from rotten data. With `HELD_SHARE = 0`, tests/service/test_added_machine.py
  passes too: the host starts again, and the job goes on and verifies.
- **Cost:** Only for such arrays: one more reading at each start of a host (under 1 s for each GB in the cache), and a read and a hash for each example (0.6 to 0.8 ms for a batch of 32).
  Rot in the moments between the bundle's check and that reading is not seen, as for an array that is held.

An error in place of the kill was rejected: a referee's error fails the run, and a worker's would count as its fault.
