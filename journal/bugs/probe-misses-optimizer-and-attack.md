# probe-misses-optimizer-and-attack

- **Found by** a model tester of plug-ins, with a stand-in for a second maker's processor.
- **Showed:** `verify` exited 1 there for a sound run with an optimizer or attack plug-in.
- **Cause and fix:** those of [probe-misses-plugins](probe-misses-plugins.md).
- **Test:** tests/plugins/test_other_processors.py.
