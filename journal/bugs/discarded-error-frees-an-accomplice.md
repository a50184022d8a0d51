# discarded-error-frees-an-accomplice

- **Found by** a model tester, in the fix of [discarded-model-fails-run](discarded-model-fails-run.md).
- **Showed:** under `late = "drop"`, a defense raised on a seal with false inputs, and `run` never convicted the auditor who had covered for one. `simulate` did. In reverse, `run` convicted a liar whom only an accomplice had audited, and finished where `simulate` failed.
- **Cause:** on a failed seal the leader gave the peers' audits to referees at once, and dropped the answers that came later.
- **Fix:** peers keep their time. The leader tells every host that the seal is cut short, and each [starts its deadline then](../discarded-work.md). A deadline at the leader would not do: a host sends its peers' answers together, so one silent peer would hide the rest.
- **Cost:** a failed seal waits for its peers, and for a silent one until the deadline. The hosts have one more message, `CutShort`.
- **Test:** tests/simulation/test_failed_seals.py.
