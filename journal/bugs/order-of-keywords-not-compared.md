# order-of-keywords-not-compared

- **Found by** a model reviewer of the fixes to experiment identity.
- **Showed:** A plug-in with `**steps` gave other models for two orders of its settings, and they were one experiment.
- **Cause:** Only the order inside a setting was compared.
- **Fix:** The order of the settings that go to `**keywords` counts, unless the function only looks them up. spec/signatures.py tells that from the source, also of a stored run. Where it finds no definition, the order counts.
- **Cost:** Reordering such settings stops a resume.
- **Test:** tests/plugins/test_identity.py.
- **What failed:** a resume now read the frozen index before it had looked for rot, and gave a bare error for a rotten one. tests/plugins/test_frozen_folder.py showed it.
