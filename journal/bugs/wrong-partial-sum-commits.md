# wrong-partial-sum-commits

- **Found by** the project's own planted fault (journal/slice-owners.md), and listed as a known bug of 0.4.0.
- **Showed:** on `sums`, a wrong partial sum of one slice of 512 committed for 256 steps on average. A wrong distance, on either
  exchange, and a wrong point in a run of 16 iterations that others follow, were caught only by `verify`.
- **Cause:** owners are given the sums and the weights, and nobody else computed them.
- **Fix:** each host computes its sums and distances again with a second kernel (kernels/c/recount.c). Checksums of those, of the
  scales, of the weights and of the points are balanced against what each holder used (exchange/balance.py), in one small
  exchange that travels beside the aggregate. Decisions, the weights' rounding, each iteration's point and the other measures of
  whole vectors are computed twice. A preview is checked likewise, before its vector is sent.
- **Cost:** every pass over the inputs is made twice. For 512 inputs of 2M values on a busy Zen 5, a second sum took 190 ms of processor time
  beside the first's 320, and second distances 120 ms like the first. Krum and its kin measure their pairs twice on a cluster.
  With 64 workers and 1.9M parameters on three cores of a loaded machine, in one run each, a step took 0.51 s in place of 0.37 with the default defense,
  and 0.40 in place of 0.36 with Multi-Krum. `simulate` and replays are unchanged.
- **Test:** tests/host/test_checked.py plants 15 faults; `test_a_wrong_partial_sum_is_never_committed` in tests/host/test_owners.py;
  tests/kernels/test_recount.py.
- **Tried:** a linear checksum of each input would spare the pass, but the default precision rounds each term, so it would need a
  tolerance, and a smaller fault still never verifies. Replaying only the chains of additions that owners do not get missed a
  planted fault, which later iterations rounded away after it had reached their distances.
- **Left:** a machine that gets a distance between two inputs, or a float32 distance, wrong twice alike. See [distance-wrong-twice-alike](distance-wrong-twice-alike.md).
