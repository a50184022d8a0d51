# one-way-black-hole-stalls-pair

- **Found by** a model tester of the pool and the sandbox.
- **Showed:** A job on two machines stalled if their link dropped large packets in one direction.
- **Cause:** [The first fix](host-that-drops-large-packets-is-readmitted.md) sent its large packet only to the caller.
- **Fix:** The caller sends one too: for a visit, and for the lanes of a job on two machines.
- **A first version** did so for any number. The link then counted as cut and was never named, which tests/service/test_bad_links.py caught. Among three or more, the leader relieves a link that chokes.
- **A wrong guess:** that one missing direction would do for a cut. The other still came and went.
- **Cost:** 9 kB more for each visit and such a link.
- **Test:** `test_neither_a_lane_nor_a_visit_stands_on_a_link_that_drops_large_packets` in tests/host/test_mesh.py.
