# What `poison` wrote through a program or a mapping of the first lines was dropped

- **Found by** its developer, in the fix for [poisons-open-file-is-lost](poisons-open-file-is-lost.md).
- **Cause.** Only the process's own descriptors were led out of the shadow.
- **Fix.** That is deleted. Before `poison`, a lease tells whether anything still has a file of the shadow open for writing. If so, the plug-in is loaded in a new process, whose first lines write for good.
- **Cost.** Such an attack's first lines run once more, and change its older files before step 1.
- **Test.** `test_poison_writes_to_an_older_log_through_a_program_of_the_first_lines` in tests/plugins/test_known_file_issues.py.
- **Ruled out.** Copying the shadow's files after the call. A program such as `tee` may write later.
- **Left.** Each process of the steps empties a log that is opened with `w`, as in 0.6.0. Making those opens append would double a settings file that the same lines write.
