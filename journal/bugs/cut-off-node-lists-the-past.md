# cut-off-node-lists-the-past

- **Found by:** a rare failure of tests/service/test_bad_links.py.
- **Showed:** `Client.machines()` never named a machine whose link dropped large packets, though the job's events did.
- **Cause:** The client had stayed with the first node that answered, which was that machine's. Its small requests still passed.
  A node without a quorum answers `/api/machines` with its last figures and `"quorum": false`, and the client did not read that.
- **A wrong guess:** that a leader with a bad link is put out and never named. It led in the failed run, but the simulator and real nodes both name it.
- **Fix:** After such an answer the client asks each keeper's node once, and goes on with one that has a quorum. If none has, the first answer stands.
- **Cost:** Without a quorum, a list of the machines also waits for keepers that do not answer, for about 3 s.
- **Test:** tests/service/test_cut_off_node.py.
