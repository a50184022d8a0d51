# other-listing-averaged

**Found by:** a model tester of the clients.

**How it showed.** Runs that trusted six and eight workers, by the names of files, were averaged.

**Cause.** Only files that were read counted.

**Fix.** Listings belong to a plug-in's part (bundle/listings.py). ../experiment-identity.md says which are missed.

**Cost.** None.

**Test.** `test_a_new_file_counts_only_where_a_plug_in_would_find_it`, in tests/plugins/test_identity.py.
