# cache-by-version-goes-stale

- **Found by** a model tester who compared runs with plain PyTorch.
- **Showed:** A layer that renewed its mask when `weight._version` changed trained with the first weights' mask. The run verified.
- **Cause:** New weights came by `parameter.data`, or in the same memory. Neither raises the version, as an optimizer's step does.
- **Fix:** The version is raised whenever weights are bound, on a device too.
- **Cost:** The flaw `stale_caches`, and one call for each pass of a model or loss plug-in.
- **Test:** tests/plugins/test_caches_of_weights.py, and the find's script.
