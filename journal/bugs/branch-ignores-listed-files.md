# branch-ignores-listed-files

- **Found by** a model tester of the fixes to branches, resumes and reports.
- **Showed:** A branch read a new file of settings, and put the inherited weights into another network.
- **Cause:** A branch had its own search for changed files, without listings, absent files and those of `files`.
- **Fix:** It shares bundle/changes.py with a resume. A file that only `files` names counts for the plug-ins that name it or its folder, or else for all.
- **Cost:** None.
- **Test:** tests/plugins/test_one_change.py and tests/plugins/test_identity.py.
