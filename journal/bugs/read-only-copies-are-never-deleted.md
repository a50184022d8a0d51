# Copies of a read-only folder stayed on a node for good

- **Found by** a model tester, as a user other than root.
- **Cause.** `copytree` copies modes, and `rmtree` failed in silence.
- **Fix.** `remove_tree` opens up the folders that are left, without following links, and tries again. Scratch folders and those of jobs go by it.
- **Cost.** None.
- **Test.** tests/system/test_scratch_modes.py.
