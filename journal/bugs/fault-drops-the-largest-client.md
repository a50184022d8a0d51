# A scripted fault on a small client dropped the largest from that step

- **Found by** a model tester.
- **Cause.** The deadline is a multiple of what the small clients take. A host started that clock only after it had asked them and struck its faults, when they were done.
- **Fix.** Under local epochs, the time that the asking takes counts too. Elsewhere the floor of 0.2 s covers it.
- **Test.** tests/protocol/test_unequal_shards.py.
