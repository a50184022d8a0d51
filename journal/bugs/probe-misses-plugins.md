# probe-misses-plugins

- **Found by** a model tester of experiment identity, with a stand-in for a second maker's processor.
- **Showed:** a job with a defense plug-in that multiplies matrices in PyTorch finished on a mixed pool, and verified on neither machine.
- **Cause:** the probe held only workers' gradients, which for the built-in MLP never reach MKL.
- **Fix:** the manifest's `probes` cover the libraries that the plug-ins can call. [probes.md](../probes.md) has the design, the cost and what is left.
- **Test:** tests/plugins/test_other_processors.py. Real processors of two makers were not at hand.
