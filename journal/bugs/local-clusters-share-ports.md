# local-clusters-share-ports

- **Found by:** a rare failure of tests/service/test_come_and_go.py.
- **Showed:** Ports that had just been reserved were refused, as too near to those of a running machine. A machine's fifth host
  could also have taken the port of another cluster's keeper, while that was not listening.
- **Cause:** A machine has 36 ports, and the search drew blocks of 8. It also let go of its claim before it probed, so two searches at once could get one block.
- **Fix:** The blocks have 36 ports, and are probed and reserved under one claim.
- **Cost:** A computer has 631 blocks, where it had 2,750, and each stays taken for a minute after its cluster ends. A search that finds too few waits that long.
- **Test:** tests/ledger/test_ports.py.
