# A model with its own `autocast` was refused on a device

- **Found by** a model tester of researchers' models on a GPU.
- **Cause.** Its bfloat16 logits left the device through NumPy, which lacks that type.
- **Fix.** They travel as their bits, and are scored in their own type, as on the processor. It ran only with `cpu-process`.
- **Cost.** None.
- **Test.** `test_logits_of_a_models_own_autocast_are_scored_on_a_device_as_in_pytorch` in tests/training/test_own_losses.py.
