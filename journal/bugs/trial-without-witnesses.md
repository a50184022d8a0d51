# trial-without-witnesses

- **Found by** seed 5000126 of the simulator, one of those that [came back](../loosened-checks.md). Not seen on a real cluster.
- **Showed:** after a partition of 1 s, two of four healthy machines were never let in again. With the default limits their workers move, which hid it.
- **Cause:** the partition delayed everybody's probes, so every link was on trial. A verdict needs a witness that is not, and a machine whose link is in doubt stays out.
- **Fix:** a trial lapses after six reports without probes to compare.
- **Cost:** none.
- **Test:** that seed in tests/simulation/test_seeds.py. [Trials have since gone](../relief-by-cost.md).
