# A report parted seeds by an exported `SEED` that no plug-in reads

- **Found by** a model tester.
- **Cause.** After any computed name, the fix of [job-misses-name-made-in-step](job-misses-name-made-in-step.md) took each word of the code for a part of one, in any case. The code had the text `"seed"`.
- **Fix.** Words count only if a lookup's key is joined or made by a call, and in another case only if that key uses `upper`.
- **Cost.** A name that a helper's caller puts together counts only by its prefix.
- **Test.** `test_a_word_of_the_code_counts_only_if_a_lookup_may_make_that_name` in tests/plugins/test_alike.py.
