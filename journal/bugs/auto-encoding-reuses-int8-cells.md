# auto-encoding-reuses-int8-cells

**Found by:** a model tester of experiment identity.

**How it showed.** A sweep with `"auto"` took int8 cells, although it means float32.

**Cause.** `"auto"` matched any stored encoding.

**Fix.** A manifest notes whether the spec named it. If so, `"auto"` chooses anew and must agree. To choose on each resume would cost every cell seconds. An int8 run of 0.6.0 without `worker.file` still passes.

**Cost.** None.

**Test.** `test_auto_counts_as_the_encoding_that_it_takes`, in tests/plugins/test_identity.py.
