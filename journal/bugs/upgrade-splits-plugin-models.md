# upgrade-splits-plugin-models

- **Found by** a model tester of the fixes to branches, resumes and reports.
- **Showed:** One `nn.Linear` had two cells across the upgrade, with equal model hashes.
- **Cause:** A flaw's `touches` sees only the spec, where any model plug-in may have statistics, tags or a backward function.
- **Fix:** bundle/mended.py asks the run that lacks the flaw whether it could have mattered. That run shows most: only it has exact types in its state, or a tagger's form.
- **Cost:** None. A model with large weights that imports an unknown library still stays apart, since that may have a backward function.
- **Test:** tests/plugins/test_identity_across_releases.py.
