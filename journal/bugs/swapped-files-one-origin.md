# swapped-files-one-origin

**Found by:** a model tester of what researchers use.

**How it showed.** Branches were averaged although their origins' two files had swapped contents.

**Cause.** `trunk` hashes contents without names.

**Fix.** A branch also stores `trunk_details`, from its origin's parts. To change `trunk` would part new branches from stored ones.

**Cost.** None.

**Test.** `test_branches_are_apart_if_their_origins_files_had_swapped_contents`, in tests/plugins/test_identity.py.
