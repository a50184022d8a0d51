# A resume missed that a listed folder had lost an entry

- **Found by** a model tester. It exited 0 with the old result.
- **Cause.** Only new entries were sought, since a file that is gone has not changed.
- **Fix.** A lost entry counts if its folder is still there, unless the plug-in reads it by name.
- **Cost.** If all matching files beside the code are gone, that still passes for a copy of the code alone.
- **Test.** `test_a_listed_folder_has_changed_if_it_has_lost_an_entry_and_not_if_it_is_gone` in tests/plugins/test_alike.py.
