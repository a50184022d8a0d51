# A kept view of a parameter passed if only the loss or NumPy read it

- **Found by** a model tester. The test loss was 0.13, and PyTorch's 0.29.
- **Cause.** The check watched only PyTorch's calls in `forward`.
- **Fix.** A trial also moves the parameters, fills their old memory with NaN, and refuses if the loss changes. Left: a view that the trial batch does not reach.
- **Cost.** Four more passes in the check.
- **Test.** tests/training/test_own_losses.py.
