# scratch-file-shared-by-processes

- **Found by** a model tester of plug-ins' files.
- **Showed:** A worker read back another's batch from `batch.bin`, and the run failed.
- **Cause:** Workers are forks, and share one copy of the folder.
- **Fix:** A file that a fork writes from its start lies in a folder of its own, and the thread that sees file calls serves it from there. The copy gets a hard link to the latest.
- **Test:** `test_each_fork_reads_back_what_it_wrote` in tests/plugins/test_written_files.py.
- **Ruled out:** A copy for each fork takes too long for 512 workers, and paths made from `__file__` would still lead to the first.
- **Left:** Forks share folders and what they append to. Without a seccomp listener they share everything.
