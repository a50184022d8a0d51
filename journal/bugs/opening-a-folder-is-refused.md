# opening-a-folder-is-refused

- **Found by** a model tester of the last fixes to files and identity.
- **Showed:** A plug-in that cleared its own output folder with `shutil.rmtree` was refused. No release had this.
- **Cause:** Once folders had dates, a listed folder passed for a stand-in, whose mode has the same bit.
- **Fix:** Only a file counts as put there.
- **Cost:** None.
- **Test:** `test_a_plug_in_prunes_its_own_output` in tests/plugins/test_links_and_walks.py.
