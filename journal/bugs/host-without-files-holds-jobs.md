# host-without-files-holds-jobs

- **Found by** a model tester, with a firewall on the keepers' HTTP port.
- **Showed:** A job stayed on a machine that could not fetch its files, while three others stood idle.
- **Cause:** Only keepers tried their links to other nodes, and only for the scheduler's office.
- **Fix:** A machine that cannot start a job tries them too. While it reaches too few it cannot host, so its jobs get spares.
- **Cost:** Jobs that have their files there may move as well.
- **Test:** tests/service/test_half_cut_machines.py.
