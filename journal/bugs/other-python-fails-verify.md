# other-python-fails-verify

- **Found by** a model tester of experiment identity.
- **Showed:** a run of Python 3.11 failed `verify` under 3.13, on the last bit of `attacker_weight`.
- **Cause:** from 3.12 on, `sum` compensates for rounding. Every use of it in the source was read. Three more add floats that matter: the honest loss in
  a step's lab file, `seconds_to_conviction`, and the machines' shares of cores. By the last, hosts with two Pythons could place a worker differently.
- **Fix:** all four use `add_in_order`, which has the bits of 3.11. A stored run may have been written under either Python, and does not say which.
  So `verify` allows those two figures, and no others, their last bits.
- **Cost:** none.
- **Test:** tests/lab/test_other_python.py.
- **Guessed wrong:** that one fixed sum would do. It would have failed the runs that 0.6.0 wrote under 3.12.
- **A plug-in's own `sum`** is covered by the probe of Python (journal/probes.md).
