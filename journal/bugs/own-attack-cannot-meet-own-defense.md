# own-attack-cannot-meet-own-defense

- **Found by** a model tester.
- **Showed:** An attack plug-in that extends Min-Max or Fang, or uses its view from a thread on several machines, failed against a defense plug-in. The reason said that the defense crashes.
- **Likely cause:** `shown` in lab/plugin/view.py builds the defense in the attack's process, whose sandbox keeps the starter from reading `/proc/self/stat`. By the code, `_brought` in lab/plugin/whole.py also leaves out `root_loss`.
- **Fix:** None has been tried.
- **Test:** `test_an_attack_that_extends_min_max_can_meet_a_defense_plugin` in tests/plugins/test_known_failures.py, an expected failure.
