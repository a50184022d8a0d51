# report-takes-text-for-value

**Found by:** a model tester of experiment identity.

**How it showed.** `"false"` and `false` were averaged.

**Cause.** Labels had no quotes.

**Fix.** Text that looks like another value keeps its quotes.

**Cost.** None.

**Test.** `test_a_plug_ins_settings_count_with_their_types`, in tests/plugins/test_identity.py.
