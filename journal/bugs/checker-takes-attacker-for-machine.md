# The checker took a silent attacker for a machine that was not back

- **Found by** a model tester, who also saw it pass a record without metrics, and one in which no small job was acknowledged.
- **Cause:** A return followed every worker that was left out after a fault's start, and so also an attacker that stayed out by its script.
- **Fix:** An attacker does not count as left out once it is convicted, or if its script withholds, delays or floods. A first fix excused every attacker, and so passed a host that never took its attackers back. Either gap in a record now breaks "Complete record".
- **Cost:** A machine that runs only such attackers counts as away only while they run elsewhere.
- **Test:** tests/promises/test_rules.py, `test_a_silent_attacker_neither_makes_a_return_late_nor_hides_a_late_one`, the test after it, and two more doctored records.
