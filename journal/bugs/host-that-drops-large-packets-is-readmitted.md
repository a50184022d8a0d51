# host-that-drops-large-packets-is-readmitted

- **Found by** a model tester of the core.
- **Showed:** A machine whose packets of over 1,400 bytes were dropped stalled its jobs for up to a minute and more.
- **Cause:** Its handshakes were small, so its lanes came back every 3 s, and its absence began anew. It also answered that it had parents, which it could not send.
- **Fix:** A lane or a visit is welcomed with 9 kB. Such a link then counts as cut, which the protocol knows.
- **Rejected:** New rules for benching and for recovery, in the three places that the tester named.
- **Cost:** 9 kB for each visit, and 18 for each link. The greeting between hosts has changed.
- **Test:** `test_neither_a_lane_nor_a_visit_stands_on_a_link_that_drops_large_packets`, beside the other tests of the mesh.
