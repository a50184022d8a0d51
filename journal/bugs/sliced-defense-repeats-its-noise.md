# sliced-defense-repeats-its-noise

- **Found by** a model tester, as a lead.
- **Showed:** With `scope = "slice"`, a defense that adds noise from a global generator added the same noise to every slice.
- **Cause:** The generators were seeded by the run and the step alone.
- **Fix:** A function of `rows` is also seeded by its slice. `PER_COORDINATE` claims to equal one call on whole rows, so its slices still draw alike, as do those of stored runs. No cost.
- **Test:** `test_a_sliced_defense_adds_other_noise_to_each_slice`.
