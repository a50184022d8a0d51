# A plug-in's copy of the environment could not be saved and loaded

- **Found by** a model tester, with `torch.save` and `torch.load`, and with `yaml.safe_dump`.
- **Cause.** [The stand-ins](copy-of-variables-gives-default.md) for withheld variables were keys of a subclass of `str`, with another hash.
- **Fix.** They are taken out. Only such a key can see a lookup in a plain dict, so no milder form exists.
- **Cost.** A computed name that is sought in a copy gets its default again, as in 0.8.0.
- **Test.** `test_a_copy_can_be_saved_and_loaded` in tests/plugins/test_environment.py.
