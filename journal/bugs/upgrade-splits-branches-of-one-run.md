# upgrade-splits-branches-of-one-run

- **Found by** a model tester of the fixes to branches, resumes and reports.
- **Showed:** Two branches of one run had different `origin.experiment`.
- **Cause:** That hash covered the origin's flaws, and those named after 0.6.0 changed it.
- **Fix:** It leaves those out. A branch stores in `trunk_mended` which of them its origins lack and could have been changed by, so branches are apart just when their origins are.
- **Cost:** One more field in the manifest.
- **Test:** tests/plugins/test_identity_across_releases.py.
