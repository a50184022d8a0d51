# bad-submitted-path-gets-500-or-503

- **Found by** a model tester, over HTTP.
- **Showed:** A path with a NUL got 500 and a traceback, and one with a name of 300 bytes got 503, which says to try again.
- **Cause:** The system's refusal of the name passed for a fault of the machine.
- **Fix:** A spec's paths are held to the system's limits first. No cost.
- **Test:** `test_a_submitted_path_that_no_file_can_have_is_the_specs_fault`.
