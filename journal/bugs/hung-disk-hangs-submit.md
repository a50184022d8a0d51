# hung-disk-hangs-submit

- **Found by** a model tester.
- **Showed:** `submit` took five minutes, and that node stopped answering.
- **Cause:** The handler made a scratch folder on the event loop.
- **Fix:** Only other threads touch the disk, and every request that needs it ends with 503 while it does not work (server/http/own_disk.py).
- **Test:** tests/service/test_bad_disks.py.
