# Attackers who had not struck made BatchNorm lose rare features

- **Found by** a model tester of [one-attacker-spoils-statistics](one-attacker-spoils-statistics.md): 57% in place of 76%.
- **Cause.** Reports were doubted in every step of a spec with any attack.
- **Fix.** Only between `from_step` and `to_step` of `label_flip`, `backdoor` or a plug-in.
- **Left.** In those steps a rare feature with noise on it is still left out. In one step it looks like poison in a small channel. A rule with a memory was not tried.
- **Test.** `test_reports_are_doubted_only_while_an_attack_changes_examples` in tests/training/test_statistics.py.
