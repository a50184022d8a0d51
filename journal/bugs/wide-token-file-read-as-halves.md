# A file of 32-bit ids was read as halves

- **Found by** a model tester of tasks and their numbers: 52% accuracy where 8% is the most possible.
- **Cause.** The guard fired only if every upper half was 0, so one id above 65,535 turned it off.
- **Fix.** Without `dtype`, a file is refused if every second value is tiny beside the others, or if both bytes of an id have one distribution, as in a file of bytes.
- **Rejected.** Choosing the width from the values: a raw file cannot prove it, and the spec can say.
- **Cost.** A true 16-bit file that looks so needs `dtype`.
- **Test.** tests/training/test_token_files.py.
