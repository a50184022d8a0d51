# setting-used-up-by-the-check

- **Found by** a model tester.
- **Showed:** `options.pop("width", 8)` in `build` gave width 8 where the spec said 64, and `subjects.pop()` in `load` other subjects. The manifest held a third version, so the run could not be resumed.
- **Cause:** Nested settings were the spec's own objects, and the checks call a plug-in several times.
- **Fix:** Each binding of a model, data, loss or attack plug-in gets a deep copy. No cost.
- **Test:** `test_each_call_of_a_plug_in_gets_the_settings_as_they_were_written`.
