# small-outputs-are-cut-far-below-limit

- **Found by** a model tester, in plain use.
- **Showed:** Of 30,720 files with under 1 MiB in all, about 26,100 arrived.
- **Cause:** Each file counted as 10 KiB more than its size.
- **Fix:** Only its bytes count, and packs are compressed, so that headers and padding take little. Files are limited to a million from each machine.
- **Cost:** Compression takes the node some seconds for a full pack.
- **Test:** `test_the_limit_counts_the_files_own_bytes_over_all_stays` in tests/service/test_outbox.py.
