# large-model-takes-thrice-its-estimate

- **Found by** a model tester.
- **Showed:** `run --machines 2` with 4 workers and 71M parameters was said to need 4.8 GiB, and took 16.4 and 16.8. With 128 workers and 1M parameters the estimate was right.
- **Likely cause:** `estimate` in bundle/needs.py counts three states for a machine, or 24 bytes a parameter, where the manual plans about 150. `large_room_bytes` makes up for some of that only below about 60M parameters.
- **Fix:** None has been tried.
- **Test:** `test_a_large_model_with_few_workers_is_checked_for_half_of_the_memory_that_the_manual_plans` in tests/lab/test_known_estimates.py, an expected failure. It holds the estimate against the manual's rule, since the run is too large for CI.
