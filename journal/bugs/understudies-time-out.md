# With inputs of over 3 s, every understudy timed out

- **Found by** a model reviewer, by reading.
- **Showed:** Each lost parent was tried from up to four starts on several machines, for 3 s each, before the full replay began.
- **Cause:** An input had to end within one call between hosts.
- **Fix:** It goes on across calls, and the caller asks again. An understudy is given up if it stands still for 3 s, or hangs by the usual limit.
- **Cost:** None.
- **Test:** `test_an_input_may_take_many_times_as_long_as_a_call` in tests/host/test_quick_replay.py.
