# A kept view of a parameter passed if only the loss or NumPy read it

- **Found by** a model tester. The test loss was 0.13, and PyTorch's 0.29.
- **Cause.** The check watched only PyTorch's calls in `forward`.
- **Fix.** A trial also moves the parameters, fills their old memory with NaN, and refuses if the loss changes.
- **A view that only a later batch reaches** fails the run there. If anything else holds a parameter's memory, each pass is watched (training/views.py), at the price of a call to Python for each operation.
- **Left:** a NumPy array that only a later batch reads, since NumPy has no such hook. Refusing every holder would refuse `Embedding.from_pretrained`.
  Copying the weights into the old memory would write into a file that was mapped.
- **Cost.** Four more passes in the check.
- **Test.** tests/training/test_own_losses.py.
