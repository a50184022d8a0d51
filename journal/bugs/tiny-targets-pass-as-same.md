# tiny-targets-pass-as-same

- **Found by** a model tester of the fixes to an experiment's identity.
- **Showed:** A resume took targets near 5e-7 for those near 5e-9.
- **Cause:** Their mean and deviation were compared with an absolute tolerance.
- **Fix:** Both are compared in units of the stored deviation.
- **Cost:** None.
- **Test:** tests/training/test_precedent.py.
