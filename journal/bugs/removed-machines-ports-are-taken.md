# Another cluster could take a removed machine's ports

- **Found by** `test_machines_come_and_go_under_a_job_that_keeps_its_bits` beside other tests. d8503336 let the test claim the ports itself.
- **Cause:** A new local cluster takes any ports on which nothing listens. Those of a removed machine of `up` are such, and `machine restore` then cannot start it.
- **Fix:** While a cluster of `up` runs, its supervisor holds a claim on each machine's ports. Those of `--join` are the operator's choice, and the test still claims them.
- **Cost:** One socket for each machine. Other programs heed no claim. The node then names the port in its log, and starts when that is free.
- **Test:** tests/service/test_come_and_go.py, `test_no_cluster_gets_a_removed_machines_ports_and_it_returns_once_another_program_frees_them`.
