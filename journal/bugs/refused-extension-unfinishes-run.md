# refused-extension-unfinishes-run

- **Found by** a model tester of the operator's tools.
- **Showed:** `simulate` with more steps, on a machine with other bits, exited 2 and left the finished run `stopped`, without its summary.
- **Cause:** the run was extended before the probe was checked.
- **Fix:** an extension that is refused is undone, like one that fails ([stored-run-with-patch-fails-verify](stored-run-with-patch-fails-verify.md)).
- **Test:** `test_another_processor_neither_refutes_nor_extends_a_run` in tests/plugins/test_other_processors.py.
