# verify-refused-memory-in-pytorch

- **Found by** a model reviewer, as what [an earlier fix](verify-out-of-address-space-exits-1.md) had left.
- **Showed:** Under `ulimit -v 700000`, `verify` of a sound run exited 1, since PyTorch's library could not be mapped. So did a refused tensor.
- **Cause:** PyTorch, the loader and other processes tell of refused memory only in words, and only the error's type was looked at.
- **Fix:** An error whose last line says so gives exit 3. Errors of a stored file's format are never read that way.
- **Cost:** None.
- **Test:** tests/lab/test_refused_memory.py.
- **Ruled out:** Excusing every crash under a limit would hide real ones where a limit is always set.
- **Left:** Native code that aborts or exits when it is refused memory raises nothing, and still shows as a crash.
