# describing-arrays-refused

- **Found by** a model tester of the fixes.
- **Showed:** A file was refused for a mask named `valid`, for `test_min`, or for one-hot rows beside labels that count from 1.
- **Cause:** Any array of the examples' shape with `test` or `val` in its name counted as examples, and one-hot rows were compared with
  the labels' values.
- **Fix:** Masks and extremes are no examples, and rows are also compared with the labels' ranks.
- **Test:** `test_arrays_that_only_describe_the_data_are_no_reason_to_refuse_it` and the next in tests/training/test_misreads.py.
- **`test_x_raw`** beside a `test_x` of its shape is now only named in the notes. It is still refused where it has labels of its own or no `test_x` exists,
  since it may then be the test set that was meant.
