# slow-speaker-left-out

- **Found by** tests/cli/test_late_hooks.py, once, on saturated cores with 17% of their time stolen.
- **Showed:** an attacker whose `write_input` took 1.4 s, and whose `speak` returns at once, was left out of a step.
- **Likely cause, from the host's log and the code:** the step's deadline had passed, so only the speaker's grace held it. That was capped by the step's patience,
  about 0.2 s, and the call of the plug-in's process counts against it. It was not reproduced.
- **Fix:** in a run with an attack plug-in the cap is at least a second. A script still gets back no more than it took to compute.
- **Test:** tests/host/test_speaking.py.
- **Left:** a longer hold-up in that call still counts as the script's choice.
