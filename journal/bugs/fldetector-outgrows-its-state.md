# fldetector-outgrows-its-state

- **Found by** a model tester, by reading.
- **Showed:** With a large `window` or `features`, the state would pass 256 MiB only after many steps.
- **Cause:** It grows by two vectors a step until the window is full.
- **Fix:** A new run is refused at its start.
- **Cost:** A run that would have ended before its window was full is refused too.
- **Test:** tests/defenses/test_coming_and_going.py.
