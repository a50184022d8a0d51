# A `load(**settings)` got `augment`, and Turncoat applied it too

- **Found by** a model tester of what researchers use: the loss stayed at chance.
- **Cause.** The key was taken, and also left among the settings.
- **Fix.** Only a parameter of that name gets it, as the manual said. Stored runs keep the flaw `twice_augmented`.
- **Cost.** A `load` that augments must name the parameter.
- **Test.** tests/training/test_pictures.py.
