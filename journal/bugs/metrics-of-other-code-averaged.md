# metrics-of-other-code-averaged

**Found by:** a model tester of experiment identity.

**How it showed.** 0.845 and 36.0 were averaged after an imported formula changed.

**Cause.** A column's `code` covered only the plug-in's own text.

**Fix.** Reports join it with the metric's part.

**Cost.** None.

**Test.** `test_what_a_metric_imports_tells_apart_its_figures_and_nothing_else`, in tests/plugins/test_identity.py.
