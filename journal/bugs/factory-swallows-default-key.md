# factory-swallows-default-key

- **Found by** a model reviewer of the fixes to experiment identity.
- **Showed:** `optimizer.warmup = 0` was taken beside a made function with `warmup=9`, which kept its 9.
- **Cause:** The search for parameters did not follow what a call returns.
- **Fix:** It follows results, lambdas, instances and methods, and the key is refused as for any function.
- **Cost:** None.
- **Test:** tests/spec/test_shadowed.py.
