# poisons-open-file-is-lost

- **Found by** a model tester, in the fix for [writes-are-repeated](writes-are-repeated.md).
- **Showed:** `poison` wrote to a log that the attack's first lines had opened with `w`, and the log stayed empty.
- **Cause:** The shadow took every change of those lines but an append or a new folder.
- **Fix:** It takes only changes to what was there before the process began. Before `poison` is called, each file that is still open there is copied to the real one, which takes over its descriptor.
- **Test:** `test_poison_writes_to_a_log_that_the_first_lines_have_made` and its neighbour for older logs in tests/plugins/test_written_files.py.
- **Wrong guess:** That the steps would empty such a log anyway. That holds only if its name is fixed.
- **Not taken:** Running the first lines again without the shadow. A second `logging.basicConfig` or import opens nothing.
- **Left:** A log with a fixed name still ends empty, as it does in 0.6.0: the steps' processes run the first lines too, and open it with `w` again.
  A mapping of an older file that those lines have emptied, or a program that they have started with one, was [mended later](poison-through-a-program-is-lost.md).
