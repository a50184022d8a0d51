# small-portion-poisons-all-batches-or-none

- **Found by** a model tester.
- **Showed:** With `portion = 0.01` and epochs in batches of 32, two thirds of the attackers' rounds had no poison, and the rest had 3.1%.
- **Cause:** Each local batch took the same drawn place in the row of examples.
- **Fix:** A round's batches follow one another in that row, from a place that is drawn to the example. A round's count is then within one of its portion. The flaw is `same_rows`.
- **Not chosen:** A place that is a multiple of the batch skews the share of a shard that ends in a short batch. It stays for a single batch, whose bits do not change.
- **Test:** tests/attacks/test_backdoor.py.
