# The trigger replaced the whole example

- **Found by** a model tester of public bug reports: on four columns, a backdoor that never struck scored 100%.
- **Cause.** Nothing held `size` against the examples' shape.
- **Fix.** The check before a run does, for tables, series, images and tokens. As the bundle is built, any trigger is also tried on test examples, and
  refused if it makes them all alike. That covers a plug-in's trigger, and columns that are constant.
- **Test.** tests/attacks/test_backdoor.py.
