# slow-workers-hold-repeaters

- **Found by** a model tester of the fixes to steps and probes.
- **Showed:** four workers of 16 that took 12 s stalled all steps. The repeaters had brought this in.
- **Cause:** their orders took all of a machine's few repeaters. It was a wrong guess that all inputs of a run take about as long.
- **Fix:** a worker that waits for its turn 20 times as long as its own input took, and half a second more, has their number doubled, up to that of the workers. Each costs a worker's memory.
- **Test:** `test_slow_workers_do_not_keep_the_repeaters_from_the_others` in tests/cli/test_wavering.py.
