# quoted-lines-taken-for-rows

- **Found by** a model tester of [stray-quotes-swallow-rows](stray-quotes-swallow-rows.md).
- **Showed:** A table was refused for a remark such as `sizes:`, a line break, and `10, 20, 30, 40`.
- **Cause:** A line counted as a row if it had as many cells, and no prose where the row had a number.
- **Fix:** It also needs a label in the label's column: one that a row has, or another such line of that cell.
- **What is still refused** is a file with two sound readings, since its cell holds whole rows with their labels. A guess there could lose rows silently.
- **Cost:** Two stray quotes are missed if all lines between them but one are each the only example of a class.
- **Tests:** `test_text_that_spans_lines_is_no_row_for_having_as_many_commas` and `test_two_stray_quotes_swallow_no_whole_class` in tests/training/test_misreads.py.
- **Line endings** settle it for Excel and Python's `csv`, which end rows with CR LF and leave LF in cells. Such a file is read whatever its cells hold
  (`test_a_cell_may_hold_whole_rows_if_its_line_breaks_are_unlike_theirs`). With one ending for both, the sound file and the one with two stray quotes have the same bytes, so no fix is possible.
