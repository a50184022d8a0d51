# key-ignores-data-on-keepers

- **Found by** a model reviewer of the fixes to experiment identity.
- **Showed:** A used key returned the old job although the file at an absolute `data.path` had changed.
- **Cause:** The key covered only the path.
- **Fix:** The receipt has the hash of the examples, and a repeat is checked to compare it. Data that is gone, or that a plug-in never gives twice, passes.
- **Cost:** Repeating such a submission takes a check. A receipt has about 600 bytes more, a hash for each part.
- **Test:** tests/service/test_submitted_files.py.
