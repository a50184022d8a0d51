# table-orders-count-as-one-experiment

**Found by:** a model tester of experiment identity.

**How it showed.** Two orders of a table gave two networks, but one cell, and one resumed the other.

**Cause.** Every comparison sorted the keys.

**Fix.** The order inside a setting counts. For a stored model it is read from task.json.

**Cost.** None.

**Test.** `test_the_order_inside_a_setting_counts`, in tests/plugins/test_identity.py.
