# stopped-command-hoards-prints

- **Found by** a model tester of machines that join and leave, and recovery.
- **Showed:** What a plug-in printed piled up in memory while `run` was stopped.
- **Cause:** Only the parent freed that file, and its host went on.
- **Fix:** The host frees all but the last 32 MiB itself. The parent would have skipped them.
- **Cost:** One `fstat` every 0.1 s.
- **Test:** tests/system/test_output.py, `test_a_process_frees_what_a_stopped_parent_does_not_take_but_spares_any_other_file`.
