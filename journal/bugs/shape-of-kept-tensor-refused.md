# Reading a kept tensor's shape was refused

- **Found by** a model tester. The model read no stale value.
- **Cause.** The watch for views saw getters too.
- **Fix.** It lets a fixed list of calls pass that read only a shape, type or device.
- **Cost.** None.
- **Test.** `test_the_shape_and_the_type_of_a_kept_view_may_be_read` in tests/training/test_own_losses.py.
