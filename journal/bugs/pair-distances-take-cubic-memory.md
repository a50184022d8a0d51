# pair-distances-take-cubic-memory

- **Found by** a model tester of the limits.
- **Showed:** Krum with 2,560 workers and 1,348 parameters took 4.7 GiB, where 1.1 were stated. It now takes 1.2.
- **Cause:** every stripe's triangle of distances was made before the first was added, and the stripes grow with the workers.
- **Fix:** they are made as they are added, in the same order: 128 MiB at a time, or one for each thread up to 2 GiB. A host that awaits the total of those before it measures 512 MiB ahead, or 16 triangles on a computer of its own.
- **The same mistake:** `simulate` sent the plans, which may hold all pairs, with every 16 slices. They now lie once in shared memory. And every owner made (m, m) figures of its own, for cosines and for `nnm` before a mean. It is now told the first, and unpacks the second 64 rows at a time.
- **Cost:** a host with more than that measures the rest only in its turn. That begins at about 2,000 workers on two machines. Sixteen computers never have more.
- **Not that way:** a total for each host would change the bits. So might measuring the pairs in tiles, since float32 distances depend on which equal inputs the kernel meets.
- **Test:** the last three in tests/defenses/test_memory_held.py, and `test_a_host_holds_only_a_few_large_partials_at_a_time` in tests/host/test_agreeing.py.
