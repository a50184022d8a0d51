# lossy-link-returns-early

- **Found by** a model tester, who compared the tests of [relief by cost](../relief-by-cost.md) with those of 0.8.0. No release had it.
- **Showed:** a lossy link got its work back 3.5 s after its last loss, in place of 7 s.
- **Cause:** the probation ran from the relief, and signs only put the return off while they were fresh.
- **Fix:** a machine that is named for its link begins its probation anew whenever the newest look shows it losing packets.
- **What failed:** beginning anew on any link cause took 9 s, since a loss is remembered for four reports.
- **Cost:** such a link stays out longer. A processor's probation still runs from its relief.
- **Test:** `test_the_probation_of_a_lossy_link_runs_from_its_last_loss` in tests/protocol/test_link_losses.py.
