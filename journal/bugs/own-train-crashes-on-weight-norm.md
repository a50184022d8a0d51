# own-train-crashes-on-weight-norm

- **Found by** a model tester.
- **Showed:** A model with `torch.nn.utils.weight_norm` ended in a traceback under an own `train`, before step 1.
- **Cause:** `train` got a deep copy of the module, and PyTorch copies no tensor with a graph.
- **Fix:** `train` borrows the module itself (67ce249a). [own-train-skips-hooked-layers](own-train-skips-hooked-layers.md) has the rest.
- **Test:** `test_train_moves_every_layer_as_it_does_in_plain_pytorch[weight_norm]` in tests/training/test_borrowing.py.
