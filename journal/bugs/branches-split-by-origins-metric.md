# branches-split-by-origins-metric

**Found by:** a model tester of experiment identity.

**How it showed.** Branches were apart because one origin's metric imported a module.

**Cause.** `experiment_of` hashed the metrics' files.

**Fix.** It leaves them out.

**Cost.** None.

**Test.** `test_what_a_metric_imports_tells_apart_its_figures_and_nothing_else`, in tests/plugins/test_identity.py.
