# late-node-hook-skipped

- **Found by** a model tester of the fix for `backward-hook-misses-weight`.
- **Showed:** a hook on the node of `weight.T` that appeared only once training had begun was never called for a large weight.
- **Cause:** the native products leave that node out, and the gradient was compared with PyTorch's only at the initial model.
- **Fix:** each pass looks for hooks on what the shortcuts leave out or replace: the transpose, the product and the accumulator. It looks after the forward
  and after the backward pass, and if it finds one PyTorch alone computes that batch. Earlier runs keep the flaw `unseen_node_hooks`.
- **Cost:** nothing unless some hook has been registered since the last look. A batch with such a hook takes one more forward pass.
- **Test:** tests/training/test_node_hooks.py.
- **Guessed wrong:** that such hooks cannot be seen. The handle of one more hook refers to the dict that holds them all.
- **A search by name** in later steps at first still found our nodes in place of PyTorch's. Every search starts at a tensor's `grad_fn`, so a pass in which
  other code than PyTorch's reads that is now left to PyTorch too. Runs with the flaw `shared_factors` keep the shortcuts.
  A first version counted our own look at the accumulators, which happens once, and so refused every such model as not repeating itself.
