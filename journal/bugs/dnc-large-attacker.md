# Beside a large input, DnC ranked the others by rounding noise

- **Found by** a model tester of a researcher's numbers, with one row 10⁶ times the rest.
- **Cause.** Distances between float32 rows were summed in float32. Those to the large row differ from each other below its 7 digits.
  Krum's scores had the same fault if a large row was among the neighbours, and every rule, stage and plug-in takes the same distances.
- **Fix.** A pair whose squared distance is over 1,024 times that from either row to its nearest is summed again in doubles. 8-bit pairs always were.
  Earlier runs keep the flaw `rough_far_pairs`.
- **Cost.** Nothing to speak of without such pairs. With them, a plain loop for each.
- **Beyond 10¹²** doubles ran out too. Where an input is over 2³³ times the median, DnC now takes inner products from cosines and lengths, which keep
  each row's own digits, and ranks by the squared offset less that of the mean. Earlier runs keep the flaw `drowned_offsets`. It costs a pass for the lengths.
- **Krum, Bulyan and `nnm`** at that ratio: [drowned-neighbours](drowned-neighbours.md).
- **Tests.** tests/defenses/test_far_inputs.py (`test_dnc_keeps_the_rows_that_a_singular_value_decomposition_does`).
