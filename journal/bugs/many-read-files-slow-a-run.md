# many-read-files-slow-a-run

- **Found by** a model tester.
- **Showed:** With 10,000 files read at the top of a defense, 40 steps took 54 s in place of 9 s, on a loaded machine.
- **Cause:** Not profiled. Each `open` reads the indexes, and the top runs again for each repeat.
- **Fix:** None. It costs only time.
- **Test:** None, since tests time nothing.
