# probe-misses-numpy-release

- **Found by** a model tester of the fixes to steps and probes.
- **Showed:** a job on nodes with two releases of NumPy verified on neither. Its defense called `np.quantile`.
- **Cause:** a sample of functions tells kernels apart, but not releases.
- **Fix:** each library's probe is named with its release. So a run with plug-ins no longer resumes under another, even if its bits would be the same.
- **Test:** tests/plugins/test_other_processors.py.
