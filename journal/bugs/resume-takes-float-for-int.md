# resume-takes-float-for-int

**Found by:** a model tester of what researchers use.

**How it showed.** `keep = 1.0` got the result of `keep = 1`.

**Cause.** Python's `!=` and the labels take them for one.

**Fix.** A plug-in's settings are compared as JSON text. A built-in's are not, since it converts them.

**Cost.** None.

**Test.** `test_a_plug_ins_settings_count_with_their_types`, in tests/plugins/test_identity.py.
