# own-train-skips-hooked-layers

- **Found by** a model tester.
- **Showed:** Under an own `train`, an adapter behind a hook's lambda kept its first weights, and the run verified. A model with `weight_norm` ended in a traceback.
- **Cause:** `train` got a deep copy. Functions are not copied, so they led to the original's layers. A tensor with a graph cannot be copied, and a copied parameter loses its hooks.
- **Fix:** `train` gets the module itself. training/borrowing.py gives its tensors values of their own for the call, and afterwards puts back every attribute, container, class and hook that it can reach. The flaw is `copied_module`.
- **Not chosen:** Copying closures misses globals and local classes. A copy that shares the parameters still has a hook fill the original's dict. Building the module for each call reads pretrained weights each time. A fork for each call imports PyTorch's optimizers each time.
- **Cost:** The task's description has a new field. State that lives outside Python's attributes, such as a model's own generator, is no longer reset, so such a model is refused for not repeating itself, as under local steps.
- **Test:** tests/training/test_borrowing.py, against plain PyTorch.
