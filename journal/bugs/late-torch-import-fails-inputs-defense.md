# late-torch-import-fails-inputs-defense

- **Found by** a model tester.
- **Showed:** A `defend(inputs)` that was the first to import PyTorch, through a module of its own, and drew from it, failed at step 1 as not repeating itself.
- **Likely cause:** [Such a call is made again](torch-imported-in-call-is-unseeded.md), but `Operations` keeps the requests of the unseeded one, and holds the second to them.
- **Fix:** None has been tried.
- **Test:** `test_a_defense_on_inputs_may_be_the_first_to_import_pytorch` in tests/plugins/test_known_failures.py, an expected failure.
