# removal-with-spare-drops-leaver

- **Found by** a model tester of machines that join and leave, and recovery.
- **Showed:** Momentum was replayed, although the removed machine was up.
- **Cause:** Every member needs a stripe. A leaver beyond the stripes was idle, and no host linked to it.
- **Fix:** A leaver is always linked and pinged. Without a stripe it is never ready, so it takes no part in a step, and is only asked for what it holds. Giving the spare its place later was rejected: the others may lack the memory, and a job with one stripe has no others.
- **Cost:** None.
- **Test:** tests/simulation/test_leaving.py, `test_a_leaver_for_whom_there_is_no_stripe_is_still_asked_for_parents`.
