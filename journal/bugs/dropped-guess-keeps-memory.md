# dropped-guess-keeps-memory

- **Found by:** a review of the design, in the simulator.
- **Showed:** A dropped guess kept its inputs and states until the next collection of garbage, up to 3 s later, and the arena grew meanwhile.
- **Cause:** The guess's future held `Abandoned`, whose traceback held the step's frames, which held the future.
- **Fix:** The job clears that traceback, and the error's context. It costs nothing, and no format changes.
- **Test:** tests/host/test_dropped_guess.py.
