# flush-denormal-plugin

- **Found by** a model tester of the design and its assumptions.
- **Showed:** a model with `torch.set_flush_denormal(True)` finished, and `verify` failed at the optimizer.
- **Cause:** the mode stayed set in every process that loaded the model, and hosts do not load it.
- **Fix:** a model's mode holds only during its own calls, and only in its own processes: see [own-modes.md](../own-modes.md). Stored runs keep the old
  spreading, since their simulations verify only so.
- **Cost:** a few microseconds for each input of a plug-in, and a new field in task.json.
- **Test:** `test_a_model_that_flushes_subnormal_numbers_leaves_those_of_the_optimizer` in
  tests/plugins/test_first_lines.py.
