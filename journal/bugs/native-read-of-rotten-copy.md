# Native code read a rotten copy of a frozen file unchecked

- **Found by** its developer, as a known issue.
- **Cause.** Only Python's reads hashed the copy.
- **Fix.** When a call ends, each held file that the kernel saw it open is hashed, unless Python's read did that. A rotten one is a fault of the machine, and the result is dropped.
- **Cost.** One hash of each such file for each call that opens it. A file that stays open from an earlier call is not hashed again.
- **Test.** `test_no_result_rests_on_a_native_read_of_a_copy_that_has_rotted` in tests/plugins/test_known_file_issues.py.
- **Wrong guess.** The expected failure spoilt the file with a new date, which looks like the plug-in's own write. Rot sets none.
- **Open.** A file that stays open or mapped, with the expected failure `test_no_result_rests_on_a_copy_that_rots_while_it_is_open`. No fix was built. Hashing it in every call would have each worker read all of a mapped table in every step, and a sealed copy in memory would take up to 2 GiB for each plug-in's process.
