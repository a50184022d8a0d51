# periodic-anchor-is-not-refused

- **Found by** a model tester of the fixes for plug-ins' state.
- **Showed:** A `send` that kept the model of every fifth step finished a simulation, which then failed `verify`.
- **Cause:** The check tried only steps 1 to 3.
- **Fix:** It also tries three from step 420,000, which every usual period divides. That [hung a sound step](trial-of-late-step-hangs-send.md), so it now takes steps of the run.
- **Left:** State that begins at one certain step, with an expected failure. A comparison during the run needs a new copy of the file in the model's process, whose patches and writes would happen twice.
- **Cost:** None.
- **Test:** tests/plugins/test_stray_state.py.
