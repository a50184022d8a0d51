# guess-of-nobody-crashes-hosts

- **Found by** the seeded simulator, as soon as it drove the real guesses: 22 of 600 seeds ran a defense on less than a quorum, and one on no input. It was in no release.
- **Showed:** A real combine of no input raises `ValueError` on a job's thread, which ends the host. All members guess alike, so all would end.
- **Cause:** A guess names whoever is drawn, placed on a member and was not missed last time. With a small draw and a machine away that can be nobody.
- **Fix:** Nothing is guessed below the quorum, which no seal could confirm anyway.
- **Test:** tests/simulation/test_planted.py, `a_guess_is_made_without_a_quorum`.
