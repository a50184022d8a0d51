# sliced-defense-repeats-its-noise

- **Found by** a model tester, as a lead.
- **Showed:** With `scope = "slice"`, a defense that adds noise from a global generator added the same noise to every slice.
- **Cause:** The generators were seeded by the run and the step alone.
- **Fix:** A function of `rows` is also seeded by its slice. `PER_COORDINATE` claims to equal one call on whole rows, so its slices still draw alike, as do those of stored runs. No cost.
- **Test:** `test_a_sliced_defense_adds_other_noise_to_each_slice`.

The first version also seeded a tuned attack's tries, which each host numbers as slices of its own, so `run` on two machines did not verify
(tuned-attack-on-random-slices-never-verifies). Tries now draw alike, and a test compares two machines with `simulate`.
