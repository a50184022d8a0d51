# A backward function that works in place changed a linear layer's gradient

- **Found by** a model tester, with a straight-through estimator beside a large linear layer. One worker's gradient was far from PyTorch's, with no note.
- **Cause.** The native product kept its two factors until the whole pass had ended. A sum gives both of its branches the same tensor, and the other branch
  then wrote into it. The trial before the run sees only the first model and worker.
- **Fix.** For a plug-in's model or loss, the factors are copied when the product has its turn, which is when PyTorch would multiply them.
  Watching `_version` would miss a write through `.data` or NumPy. Earlier runs have the flaw `shared_factors`.
- **Cost.** Two copies of at most 64 rows for each large layer.
- **Test.** tests/training/test_changed_factors.py, whose cases with the flaw show the wrong gradient.
