# last-step-misses-periodic-attack

- **Found by** a model tester of the fixes to steps and probes.
- **Showed:** a run of 0.6.0 was extended on another processor, and then verified nowhere.
- **Cause:** only its last step was recomputed first, and its attack rested in that.
- **Fix:** its first step, its last 20 and each attacker's last strike are. A plug-in whose bits differ only in other steps still passes: such a run has nothing more to go by.
- **Test:** tests/plugins/test_other_processors.py.
