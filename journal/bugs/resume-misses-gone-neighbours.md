# A resume missed that all listed files beside the code were gone

- **Found by** its developer, as a known issue.
- **Cause.** That passed for a copy of the code alone.
- **Fix.** It does so only if the code now lies in another folder.
- **Cost.** Deleting the last file that a plug-in globs beside itself stops a resume, as deleting any other did.
- **Test.** `test_a_listed_folder_has_changed_if_it_has_lost_an_entry_and_not_if_it_is_gone` in tests/plugins/test_alike.py.
