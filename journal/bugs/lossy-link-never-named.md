# lossy-link-never-named

- **Found by** a model tester of the guards.
- **Showed:** a machine that lost 5% of its packets halved a job's speed, and was never named.
- **Cause:** a link was judged only by its quickest large probe, and some probes lose nothing.
- **Fix:** each host reports the kernel's count of segments sent, and sent again, to each peer. The leader names a link whose losses, in either direction,
  last, stand out, are not due to one partner, and come with slower steps. The job then kept its calm speed, on one computer.
- **Cost:** two more open files in a host for each peer.
- **Test:** tests/protocol/test_link_losses.py (`test_a_lossy_link_is_named_alone`).
- **Not measured:** the level of losses on healthy links between real machines. The bar of 1%, and five times the others', is a guess on the safe side.
