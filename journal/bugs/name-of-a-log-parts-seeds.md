# A report parted seeds whose defense logs to a file that a variable names

- **Found by** a model tester.
- **Cause.** The fix of [variable-with-default-a-is-missed](variable-with-default-a-is-missed.md) counted the names on all lines that write.
- **Fix.** A variable that the code looks up only to print it, save it or name a log does not count, as a scheduler's does not. It still does if a check sees it read.
- **Cost.** A step that saves the value and reads it back hides it.
- **Test.** `test_which_names_in_the_code_count` in tests/plugins/test_alike.py.
