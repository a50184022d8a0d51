# On a device, the test loss lacked a term that the pass leaves

- **Found by** a model tester, with `cpu-process`. The loss was 1.52 in place of 1.74.
- **Cause.** The pass ran in the device's process, and the loss in the scorer's.
- **Fix.** A model plug-in with a loss or metric plug-in is scored on the processor. That holds even if they take no `model`, since they may share a module. Earlier runs have the flaw `scored_apart`.
- **Cost.** Those evaluations lose the device's speed. No GPU was tried.
- **Test.** tests/training/test_own_losses.py.
