# hearsay-crashes-leader

- **Found by** the simulator's seed 216, once [crowded cores](../crowded-cores.md) reached code that only large models had.
- **Showed:** a `KeyError` in the leader's host. It was not seen in a real run.
- **Cause:** the search for dead machines read the last ping of one that only other hosts had heard.
- **Fix:** it skips such a machine, which counts as unheard anyway.
- **Cost:** none.
- **Test:** `test_a_machine_that_only_others_have_heard_is_not_looked_at_for_death` in tests/protocol/test_contacts.py.
