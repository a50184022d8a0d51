# replay-gives-attack-empty-state

- **Found by** a model tester of the step and its audits.
- **Showed:** after one host kill every replay died with a sound plug-in's `KeyError`, and the run stalled for good.
- **Cause:** the shortcut calls `write_input` without its state or parent, and judged the guess by its digest alone. An error
  ended the whole replay, which the same machine then tried again without end.
- **Fix:** an error there is a wrong guess, and the full replay follows. Any replay that fails goes to the next machine. After
  four failures in a row in the code, on at least two machines if the run has them, the run fails with the error. A kill, a disk,
  a missing file or a silent keeper never counts, nor does the mending of a mark, on which no result depends.
- **Cost:** none in a sound run.
- **Test:** tests/host/test_failed_replays.py (`test_an_error_in_the_shortcut_leaves_the_input_to_the_full_replay`).
- **Later:** a plug-in that [kills its process](shortcut-crash-fails-run.md) on the made-up arguments.
