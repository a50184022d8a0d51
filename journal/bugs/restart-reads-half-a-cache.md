# A simulation trained on the half of a cache that its killed `load` had left

- **Found by** its developer, from a lead. `load` was killed as it wrote a table, and the run finished on a quarter of the rows, with exit 0.
- **Cause.** Since [killed-fork-fails-simulation](killed-fork-fails-simulation.md), a killed process is replaced without a word. The new one called `load` again.
- **Fix.** With a data plug-in, a kill before the run's data is stored ends the command, which says that a cache may be half written.
- **Cost.** Such a kill needs the command again.
- **Test.** tests/plugins/test_killed_load.py.
- **Left.** The next `load` read that cache, until [it was refused](next-load-reads-half-a-cache.md). A later restart empties a log that the first lines open with `w`, as a resume does.
