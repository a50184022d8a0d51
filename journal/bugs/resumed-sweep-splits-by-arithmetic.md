# resumed-sweep-splits-by-arithmetic

**Found by:** a model tester of the operator's tools.

**How it showed.** Seeds from before and after an upgrade had two tables.

**Cause.** The arithmetic's version counted, though it changes only last bits.

**Fix.** Only flaws with an effect count.

**Cost.** None.

**Test.** `test_a_built_ins_do_not_and_nor_does_the_arithmetics_version`, in tests/plugins/test_identity.py.
