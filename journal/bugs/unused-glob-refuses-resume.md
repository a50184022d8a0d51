# unused-glob-refuses-resume

- **Found by** a model tester of the fixes to branches, resumes and reports.
- **Showed:** A new plot split two seeds and stopped an extension, because a helper for plots had a `glob`.
- **Cause:** Listings were guessed from all the text of all modules.
- **Fix:** The check's own record of listings counts. The guess remains for calls that no check makes, but reads only code that the plug-in can reach.
- **Cost:** None.
- **Test:** tests/plugins/test_identity.py.
