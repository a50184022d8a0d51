# An absent attacker counted as striking, uncaught and delivered

- **Found by** model testers, three times: also as `absent-attacker-counts-as-uncaught` and `resealed-step-says-delivered`.
- **Showed.** A paused `sign_flip` worker had 5 strikes, none caught, under audits of every input, and `steps_not_delivered` was 0. An `alie` worker
  that was only in a seal that was given up counted as delivered.
- **Cause.** Only a crafted sender with no note in any seal counted as missing. Being caught excused it also where audits remove nobody.
- **Fix.** `absent_strikers` in `lab/notes.py` goes by the record's `left_out`, for false and poisoned inputs alike. A `bad_owner` has struck only if its slice came, and so was caught.
  `verify` also accepts the earlier lines from a run that 0.4.0 or before began. Its report counts the steps anew from `metrics.jsonl`.
  A real run of 0.4.0 with two paused attackers verified, and its report named the 5 steps.
- **Cost.** That report reads all lines of such a run, if an attacker was ever left out. An attacker whose input overflows now counts as not delivered.
- **Tests.** `tests/attacks/test_notes.py`, `tests/lab/test_absent_attackers.py`, `tests/cli/test_late_hooks.py`.
- **Plug-ins.** A report runs none, and so at first kept the stored count of a run with one. Now a built-in attack stands in, with the schedule that the plug-in's text gives.
  Going by each line's `struck` failed: 0.4.0 left a plug-in's absent workers out of it. A schedule that the plug-in computes keeps the stored count.
- **Left.** Stored `strikes` and `never_caught` stay as they were written.
