# `verify` passed a blanked score and a false `diverged`

- **Found by** a model tester, who so gave a rival defense a loss of ∞, and a barely trained model a place in a table.
- **Cause.** Only logged scores were repeated, and an ending before the last step was taken as claimed. Allowances for what old releases wrote held for every run.
- **Fix.** A run with a result needs its last score, and every score that was due and could have been made. A divergence is recomputed from the next step's inputs. The steps that decide a lifespan are always replayed. Each allowance now asks for the manifest's edition, which the chain covers.
- **Cost.** Up to five more named steps for each end of a backdoor, and two gradients for each worker of a diverged run.
- **Left.** A diverged run can be called stopped if `status.json` is changed too. An interrupt just before the fatal step leaves the same folder, so failing it would fail a sound run. Its cell is grey, and in no mean.
- **Test.** tests/lab/test_forged_results.py changes every field of the three files.
