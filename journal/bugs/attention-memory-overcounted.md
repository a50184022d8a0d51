# attention-memory-overcounted

- **Found by** a model tester, in the fix of [activations-are-not-counted](activations-are-not-counted.md).
- **Showed:** With 3 GiB free, `run` refused a built-in transformer that peaks at 1.1 GiB.
- **Cause:** A large model is weighed on the meta device. There PyTorch's attention saves each head's scores, which the processor's kernel does not.
- **Fix:** On that device a product stands in for attention. It saves the queries, keys and values, as the kernel does.
- **Cost:** None. Training computes what it did.
- **Test:** tests/training/test_activations.py compares the two devices' figures.
