# torch-in-host-plugin-unpinned

- **Found by** a model tester of the step and its audits.
- **Showed:** with a defense written in PyTorch, `run` finished with another model than `simulate`, and no step
  verified.
- **Cause:** the hosts of `run` started with the shell's environment, so PyTorch took all threads and its widest
  kernels.
- **Fix:** `process/child.py` starts every host with `worker_environment()`, as a node's starter already did. See
  [own-modes.md](../own-modes.md).
- **Cost:** such a defense has one thread and AVX2 in `run`.
- **Test:** tests/plugins/test_one_set_of_bits.py (`test_each_way_of_running_gives_the_simulations_model`), whose plug-ins use PyTorch.
