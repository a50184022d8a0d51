# dropped-guess-replaces-the-honest-mean

- **Found by** a model tester who read the code for ways in which members can decide differently. It was in no release.
- **Showed:** Only in a test that forces the order. One host would begin an exchange for the honest mean that the others skip, which ends a run as miscomputed.
- **Cause:** The lab keeps the mean that crafting measured, and on a guess hosts no longer ask each other whether they have it. The thread of a dropped guess could end late, and put its own mean in that place.
- **Fix:** A crafting keeps its mean only if none that began later has.
- **Test:** tests/attacks/test_crafting.py, `test_a_dropped_guess_that_ends_late_leaves_the_mean_of_the_next_crafting`.
