# `Run.state_dict` crashed for a model with `get_extra_state`

- **Found by** a model tester of the clients.
- **Cause.** Every entry was taken for a tensor, and travelled as safetensors.
- **Fix.** Entries travel through `torch.load` with `weights_only`, with NumPy's arrays allowed. An object of another class is left out, since only the plug-in's code could rebuild it.
- **Cost.** None.
- **Test.** `test_a_state_dict_has_the_models_extra_state` in tests/training/test_own_losses.py.
