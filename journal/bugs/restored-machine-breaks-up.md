# restored-machine-breaks-up

- **Found by** a model tester of the operator's tools.
- **Showed:** After `machine restore`, `up` waited two minutes and failed.
- **Cause:** Its supervisor gave up for good a node that had exited as removed.
- **Fix:** It reads the roster while that machine is removed, and starts the node once it is restored.
- **Cost:** One read of etcd a second for each removed machine.
- **Test:** tests/service/test_come_and_go.py, `test_a_cluster_of_up_starts_a_restored_machine_again`.
