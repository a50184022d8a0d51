# `label_flip` trained on the ignored id

- **Found by** a model tester of what researchers use: a quarter of the attacker's labels were padding.
- **Cause.** Where labels keep their ids, the ignored one lies among the classes.
- **Fix.** `label_flip` reverses the other classes. Whatever any attack labels with that id is ignored, and a backdoor with that target is refused. Stored runs keep the flaw `poisoned_padding`.
- **Limit.** A plug-in that calls `LabelFlip.poison` in its own process gets plain C - 1 - y, and what that makes padding is ignored.
- **Cost.** A backdoor needs a `target` if the padding is 0.
- **Test.** tests/training/test_classes.py.
