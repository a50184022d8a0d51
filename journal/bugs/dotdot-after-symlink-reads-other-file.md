# dotdot-after-symlink-reads-other-file

- **Found by** a model tester.
- **Showed:** A plug-in that opened `link/../config.json` got `./config.json`.
- **Cause:** The path was shortened as text.
- **Fix:** Where that would lead to another file, the real path is pinned.
- **Test:** `test_a_path_that_climbs_out_of_a_link_gets_the_file_that_it_leads_to` in tests/plugins/test_read_files.py.
