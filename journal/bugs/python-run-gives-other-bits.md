# python-run-gives-other-bits

- **Found by** a model tester of the step and its audits.
- **Showed:** `Experiment.run` committed steps that `verify` rejected, with `weights @ rows` in a defense.
- **Cause:** hosts had one BLAS thread only because the command line set a default, which a notebook never imports.
- **Fix:** `process/child.py` starts every host with `worker_environment()`, as a node's starter already did. See
  [own-modes.md](../own-modes.md).
- **Cost:** none.
- **Test:** tests/plugins/test_one_set_of_bits.py (`test_each_way_of_running_gives_the_simulations_model`) runs each spec from a notebook.
