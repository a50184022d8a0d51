# resume-ignores-new-checkpoint

**Found by:** a model tester of experiment identity.

**How it showed.** A resume went on from the old checkpoint, although the model loads the newest.

**Cause.** No folder was listed again.

**Fix.** A new entry of a folder that `files` names, or that a plug-in lists, refuses the resume.

**Cost.** None.

**Test.** `test_a_new_file_counts_only_where_a_plug_in_would_find_it`, in tests/plugins/test_identity.py.
