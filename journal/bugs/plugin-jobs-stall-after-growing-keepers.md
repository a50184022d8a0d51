# plugin-jobs-stall-after-growing-keepers

- **Found by** a model tester.
- **Showed:** After two machines were appended and made keepers, jobs with a plug-in stalled for good on an older machine, which showed no problem.
- **Cause:** Its relay had read the list of machines once, and raised `IndexError` for an appended keeper.
- **Fix:** An unknown machine is looked up in the file, and otherwise counts as one that does not answer (bff82e04). [parts-keep-former-keepers](parts-keep-former-keepers.md) has the rest.
- **Test:** `test_a_relay_finds_keepers_that_were_appended_since_it_started` in tests/service/test_new_keepers.py. It has the relay's gateway, and no job.
