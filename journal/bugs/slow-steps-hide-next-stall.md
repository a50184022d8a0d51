# After a few slow steps, nodes called a stalled job `running`

- **Found by** a model tester of the promises.
- **Showed:** After five steps of 2.8 s, a stall showed after 8.7 s in place of 3.
- **Cause:** A node allowed three times the last step's time.
- **Fix:** It allows no more than three times the median of the last 31. So does a scorer that looks for stalls that it missed.
- **Cost:** If steps become over three times as slow for good, and take over 3 s, up to 16 of them show as short stalls.
- **Test:** `test_a_few_slow_steps_do_not_hide_a_stall` in tests/service/test_outlook.py.
