# upgrade-splits-branches-of-plugins

- **Found by** a model tester of the fixes to identity.
- **Showed:** Branches of two seeds were not averaged if one origin was of 0.6.0 and had a plug-in.
- **Cause:** A new origin's empty list of dates counted, and an old one has none.
- **Fix:** It no longer does.
- **Left:** They still split if the plug-in reads a variable that is set, since 0.6.0 recorded none.
- **Cost:** None.
- **Test:** tests/plugins/test_identity_across_releases.py.
