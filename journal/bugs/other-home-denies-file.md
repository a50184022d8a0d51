# other-home-denies-file

- **Found by** a model tester of the snapshot.
- **Showed:** Under another `HOME`, a file that had only been asked for was absent, and a held folder could not be listed.
- **Cause:** Only held files were moved to the other home.
- **Fix:** `Frozen.answer_at_home` moves the rest: files, folders, dates, links and absences.
- **Test:** tests/plugins/test_links_and_walks.py.
- **Cost:** If the project lies in the home folder too, such a process makes its stand-ins twice.
