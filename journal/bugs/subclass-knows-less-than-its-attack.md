# A subclass of a built-in attack ran another attack than its base

- **Found by** a model tester. Beside `data.ignore_label`, a subclass of `LabelFlip` that called `super().poison` flipped labels into the ignored one. On a series, one of `Backdoor` planted an image's square.
- **Cause.** The built-in code learns both facts beside its arguments, and neither reached the plug-in's process.
- **Fix.** Each call carries them. Stored runs keep the flaws `uninformed_subclasses` and `square_triggers`.
- **Test.** tests/attacks/test_subclasses.py: the subclass has the model of the built-in attack.
