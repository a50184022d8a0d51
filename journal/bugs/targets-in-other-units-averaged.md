# targets-in-other-units-averaged

**Found by:** a model tester of experiment identity.

**How it showed.** An `rmse` of 20 was averaged with one of 23,852.

**Cause.** Stored targets are standardised, and their scales did not count.

**Fix.** Runs with the same stored examples and other scales get `data.scales`. This misses a data plug-in whose examples follow the seed.

**Cost.** None.

**Test.** `test_targets_in_other_units_are_other_data`, in tests/plugins/test_identity.py.
