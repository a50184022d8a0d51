# A restart dropped the referees' trailing repeats

- **Found by** a model tester of the change that caused it. No release has it.
- **Showed:** After Ctrl-C and a resume, a run finished that the repeats would have failed.
- **Cause:** The [repeats that trailed](first-dispute-stalls-run.md) were owed only in the host's memory. Their developer knew, and wrongly took the lab's check to be enough.
- **Fix:** The least number is again made before the conviction.
- **Cost:** A slow model's first dispute stalls the run again.
- **Test:** `test_no_conviction_commits_before_a_slow_models_repeats_since_a_restart_would_drop_them` in tests/cli/test_wavering.py.
