# link-that-drops-large-packets-stalls-pair

- **Found by** a model tester of the core.
- **Showed:** A job on two machines committed nothing for 75 s while their link dropped large packets.
- **Cause:** That of [host-that-drops-large-packets-is-readmitted](host-that-drops-large-packets-is-readmitted.md).
- **Fix:** The same.
- **Cost:** None.
- **Test:** `test_neither_a_lane_nor_a_visit_stands_on_a_link_that_drops_large_packets`, beside the other tests of the mesh.
