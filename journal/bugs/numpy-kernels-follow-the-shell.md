# A plug-in's NumPy took its kernels from the shell and the processor

- **Found by** reading the code against NumPy and OpenBLAS. `OPENBLAS_CORETYPE` changed `@`. Without AVX-512, `exp`, `log`, `**`, `partition` and the
  order of ties in `argsort` changed. Built-in code uses none of these results.
- **Cause.** Only PyTorch's libraries were held to AVX2.
- **Fix.** Every computing process starts with `OPENBLAS_CORETYPE=Haswell` and NumPy's AVX-512 targets in `NPY_DISABLE_CPU_FEATURES`. Those are
  taken from NumPy's own list, since 2.4 renamed them. By npy_cpu_features.c, disabling what the processor lacks is allowed, and a value in
  `NPY_ENABLE_CPU_FEATURES` beside it is an error, so that is emptied. OpenBLAS's dynamic.c obeys without asking the processor, so the name is set only with AVX2.
- **Earlier runs** with a plug-in have the flaw `unpinned_numpy`. Both libraries choose as they load, so such a run's processes are not forked from a node's starter,
  and pass a mark on to their children. A job that 0.5.0 began under `SkylakeX` went on to the model that 0.5.0 reaches.
- **Checked** against an emulated Haswell: 26 of 28 results had the pinned bits. The other two were `argsort`, which the emulator gets wrong.
- **Cost** on Zen 5, for 512 × 20,000 values: `sort` 39 ms in place of 24, `a @ a.T` 54 for 31, `exp` 14 for 6, and `median` 130 for 127.
- **Tests.** tests/plugins/test_numpy_kernels.py.
