# restored-copy-fails-token-job

- **Found by** a model tester of the operator's tools.
- **Showed:** In a backup that was restored beside the old folders, a job with a token file and a plug-in failed, since its hosts kept crashing.
- **Cause:** The host's token file was an absolute link, which still led into the old folder. Its contents were equal, so it was kept, and the sandbox hid it.
- **Fix:** The link is relative. Before each start, a link that leads anywhere but to the original is replaced, which mends older backups and copies of a folder of `up`.
- **Cost:** None.
- **Test:** `test_a_restored_hosts_link_leads_to_its_own_disk` in tests/service/test_supervision.py.
