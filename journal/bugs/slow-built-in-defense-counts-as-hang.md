# slow-built-in-defense-counts-as-hang

- **Found by** a model tester of the limits.
- **Showed:** with any plug-in in the spec, Krum by slices on thousands of workers failed `simulate` and `verify` as "hung".
- **Cause:** whole steps ran under the watchdog, although defense, attack and optimizer plug-ins have processes and clocks of their own.
- **The same mistake:** the owners in `simulate`'s pool, the scorer's optimizer, and referees, who had the limit for a built-in defense or model too. A plug-in was also charged for the answers that it asked for, such as `pair_distances`.
- **Fix:** only a call that runs a researcher's model, loss or step in the same process is watched. A plug-in's clock stands while Turncoat answers it.
- **Cost:** a hook that asks without end is charged for the answers only after its first 10,000, so it fails later.
- **Test:** tests/lab/test_slow_built_ins.py, and `test_a_referee_has_all_the_time_that_built_in_work_takes` in tests/host/test_repeats.py.
