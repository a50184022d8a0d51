# spoilt-vector-commits

- **Found by** a model tester of the steps between machines.
- **Showed:** a job with `fang_krum` on three machines of different addresses finished with another model than `simulate`'s, and no error. Only `verify` noticed.
- **Cause:** packing overran a row, and nothing tied the unpacked vector to the one that was sent. The ticket's balance is closed before that exchange.
- **The same mistake:** the stripes, the statistics and the lab's gathers had only the lanes' tags. A parent that is lent for an audit, and a fetched copy of one,
  were never held to their digests. A spoilt lent parent would have gone to the referee too. A holder confirmed a copy without hashing it. Keepers and handovers already checked.
- **Fix:** [checked frames](../checked-frames.md). A spoilt vector ends the attempt, and the step is made again.
- **Cost:** one more pass over each frame at both ends, at 11 GB/s a core, and one over the values if they are packed. Frames have a new format, so all nodes must be upgraded together.
- **Test:** tests/host/test_spoilt_frames.py spoils each frame and each packing of a step in turn. tests/service/test_flipped_bits.py flips a bit in each kind on a real cluster.
  tests/service/test_jobs_apart.py holds 17 jobs on machines of different addresses to their simulations.
- **A wrong guess:** that a new seal could meet stripes which an abandoned one had only half received. The leader seals again only after every host's report.
