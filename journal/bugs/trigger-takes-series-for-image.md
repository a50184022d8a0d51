# trigger-takes-series-for-image

- **Found by** a model tester.
- **Showed:** In a series of 9 × 128 the trigger was a square over four channels, and `dba` refused three channels.
- **Cause:** It went by the number of axes.
- **Fix:** If `data.kind` is `series` or `vectors`, the built-in triggers take an example as one row. The flaw is `square_triggers`.
- **Cost:** A plug-in's own `with_trigger` that calls the built-in one still gets the square, both in planting and in scoring, since its process knows nothing of the data.
- **Test:** tests/attacks/test_backdoor.py.
