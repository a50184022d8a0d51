# bundle-rots-under-a-host

- **Found by** a model tester of the keepers and their disks.
- **Showed:** A job failed when one host's copy of its training set rotted while it ran.
- **Cause:** The copy is checked at each start, but workers mapped it, and so read the disk for as long as they ran.
- **Fix:** The fork server reads the training data and the frozen weights into memory once, and its workers share that. So does a host whose defense has a root set.
- **Cost:** That memory can no longer be dropped by the kernel. An array of over an eighth of the free memory is not held: see [large-training-set-rots](large-training-set-rots.md).
- **Test:** tests/service/test_added_machine.py, and tests/host/test_rotting_bundle.py.

Checking the bundle only when an audit disagrees was rejected: unaudited inputs on rotten data would have committed by then.
