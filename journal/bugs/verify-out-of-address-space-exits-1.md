# verify-out-of-address-space-exits-1

- **Found by** a model tester of the core.
- **Showed:** Under `ulimit -v`, `verify` of a sound run exited 1, as if something were wrong with it.
- **Cause:** Only a cgroup's limit was foreseen, and a refused mapping passed as any other error.
- **Fix:** Memory that the checking process is refused gives exit 3. A refusal inside PyTorch or a fork was [fixed later](verify-refused-memory-in-pytorch.md).
- **Test:** tests/lab/test_verify.py, `test_memory_that_is_refused_says_nothing_against_the_run`.
