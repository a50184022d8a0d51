# report-averages-broken-counter

- **Found by** a model tester of the fixes to branches, resumes and reports.
- **Showed:** 35% under 0.6.0 and 77% under the next release made one cell of 56%.
- **Cause:** The two flaws of `state` had no effect named, so reports passed over them.
- **Fix:** They have one. They count if the last `state` of a mended run holds anything that plain MessagePack would change.
- **Cost:** A report with runs of both releases reads one aggregate of each run whose plug-in keeps a state. If that is gone, the runs stay apart.
- **Test:** tests/plugins/test_identity_across_releases.py.
- **Also read:** `twice_augmented` shows in the examples' hash, `constant_targets` as a missing figure, and `fixed_breakdown` and `stray_tensors` change only notes and refusals.
