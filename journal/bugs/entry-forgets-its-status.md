# entry-forgets-its-status

- **Found by** a model tester of the last fixes to files and identity.
- **Showed:** An entry of `os.scandir` lost its status once its file was deleted. No release had this.
- **Cause:** Its stand-in asked the disk each time.
- **Fix:** It keeps the first answer, as Python's own does.
- **Cost:** None.
- **Test:** `test_a_plug_in_prunes_its_own_output` in tests/plugins/test_links_and_walks.py.
