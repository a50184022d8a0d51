# Running statistics reached an attack as if they were weights

- **Found by** a model tester. An attack that should leave 10% accuracy left 61%.
- **Cause.** `job.model` was the whole vector, whose padding holds the statistics. What a plug-in wrote into an input's padding counted in distances.
- **Fix.** lab/screen.py stands between the worker and `write_input`. It zeroes the padding both ways, and withholds `job.state`. Earlier runs have the flaw `loose_statistics`.
- **Cost.** One copy of the model for each such input, if it has statistics.
- **Test.** tests/training/test_statistics.py, `test_an_attack_neither_sees_statistics_in_the_model_nor_sends_padding`.
