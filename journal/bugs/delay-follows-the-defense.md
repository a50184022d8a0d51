# delay-follows-the-defense

- **Found by** a model tester, by reading.
- **Showed:** Above 1,024 workers, two defenses of one sweep could meet different delays.
- **Cause:** The default `every` of `delayed` came from the padded size, and that from the defense's number of slices.
- **Fix:** It comes from the fewest slices that any defense leaves. The flaw is `padded_delays`.
- **Cost:** With a slice for each of over 1,024 workers, the means can take more than 8 MiB by their padding.
- **Test:** tests/attacks/test_delayed.py.
