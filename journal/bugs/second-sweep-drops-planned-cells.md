# second-sweep-drops-planned-cells

**Found by:** a model tester of what researchers use.

**How it showed.** A second sweep made the first's missing cells vanish.

**Cause.** It replaced planned.json.

**Fix.** Those cells move to runs/planned.json, which the folder's report finds and the new sweep's own does not.

**Cost.** None.

**Test.** `test_a_folder_keeps_the_cells_that_an_earlier_sweep_never_began`, in tests/service/test_true_reports.py.
