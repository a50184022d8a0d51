# pair-distances-cross-machines-in-series

- **Found by** a model tester on 16 real machines.
- **Showed:** Multi-Krum with 8,192 workers took 68 s a step, of which about 40 were one triangle's way through all hosts.
- **Cause:** each host awaited the whole total, added its own triangles, and only then sent it on.
- **Fix:** the total moves on in chunks of at least 1 MiB, and at most four for each host. Each entry is still added in the order of the stripes, so no bit changes.
- **Left:** the last host still chooses twice, and a host that [cannot hold its triangles](pair-distances-take-cubic-memory.md) passes on nothing until it has measured all. The step was not timed again on real machines.
  With 1,536 workers on four machines and four cores, the first three still waited 192, 79 and 43 ms for the decision in one run, against 288, 214 and 142 before. They hold all their triangles at that size, and this stair is not traced.
- **Cost:** more frames, between hosts of one release.
- **Test:** the last in tests/host/test_agreeing.py. The host that cannot hold its triangles is an expected failure in test_known_stalls.py.
