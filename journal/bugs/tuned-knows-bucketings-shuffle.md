# A tuned attack knew bucketing's shuffle

- **Found by** comparing what the tries and the step itself drew from.
- **Showed.** On 40 coordinates in `float32` it moved Krum behind bucketing by 6.9, and without that knowledge by 4.3. Slice by slice it knew the
  shuffles of its four sampled slices, with either encoding: 5.0 against 3.7 for the median. It never knew DnC's draw.
- **Cause.** The shuffle is a hash of the norms, and those tries were exactly what would be sent. So the search took the best of 60 shuffles.
- **Fix.** Against a shuffle they lie 2^-16 beside it, as tries on long vectors do. Runs with `unrounded_tries` keep their bits.
- **Cost.** None. **Test.** `test_no_try_knows_the_shuffle_that_bucketing_will_draw`.

## Where tuning is rough

Mean damage of tuned `alie` over that of the best of nine fixed z, on made-up inputs of 20 workers, over 20 steps (60 for bucketing):

| Case | Share | Verdict |
| --- | --- | --- |
| DnC on 604 and 4,000 coordinates | 0.91, 0.84 | [Fixed since](../attack-tuning.md), by averaging draws. Each try meets another draw, and the luckiest wins. Averaging draws would multiply the 60 tries |
| Bucketing, then Krum or the median | 0.97, 1.11 | The same |
| Before a tuned `ipm`, against Multi-Krum or the trimmed mean | 1.14, 0.95 | No bug. The later table's vector does not exist yet, and a joint search would be another attack |
| `sees = "coalition"`, against the same | 0.90, 0.98 | No bug. It is defined to know only its own gradients |
