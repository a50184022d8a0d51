# `keepers` called a disk full 45 s after it had room

- **Found by** a model tester, once. This cause comes from reading and a fake clock.
- **Showed:** As in the title.
- **Cause:** A keeper names the error of each step that its scrub could not put right, and tried one of those again every 2 s.
- **Fix:** After one succeeds, the next follows at once.
- **Cost:** None.
- **Test:** tests/ledger/test_scrub_retries.py.
