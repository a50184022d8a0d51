# The grid lost values far below their slice's largest

- **Found by** a model tester of a researcher's numbers. With one column 10⁴ times the others, those got 0.83 of their gradient.
- **Cause.** Three roundings to nearest, each sized for dense values. Where the 8-bit values are 0 or ±1, the result's unit swallowed
  the few ±1, a term went the same way in every step, and a square of 1 was always 0 on its grid of 4, which shrank ALIE's deviation.
- **Fix.** Terms are rounded at random, to a quarter of the median step, and squares to a whole one. A zero adds no error, and any other
  value a variance of at most a quarter unit squared. The dither is a hash of the piece and its weight, so it needs no seed to travel,
  and is the same in any grouping. The result stays float32. Earlier runs keep the flaw `biased_grid`: their weights are odd, and new ones even.
- **Cost,** by arithmetic. A bit more for each partial sum and two for squares. The aggregate and each iteration's point take 32 bits
  in place of 10 to 12. So the headline step sends about 21 MB for each host in place of 15, and `auto` turns to stripes sooner.
- **Tests.** tests/defenses/test_rounding.py (`test_values_far_below_their_slices_largest_keep_their_mean_and_deviation`).
- **Judged on paper.** 16 bits for the result are too few, even at random: with 512 inputs that agree on the largest value, the unit is
  up to four times what one ±1 adds. A unit as fine as the terms' needs about 17 bits, which the packer does not take.
