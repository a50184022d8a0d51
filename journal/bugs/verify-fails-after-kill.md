# `verify` accused a sound run after a kill

- **Found by** a model tester of the operator's tools, in 1 of 3 kills.
- **Cause.** The scorer lists a step from etcd, before any keeper has logged it, and `verify` read only those logs.
- **Fix.** `verify/listed_history.py` follows the listed steps past the logs, as far as the store has their whole chain, and they are checked
  like any other. So are lines of `metrics.jsonl` that a power loss left ahead of `steps.jsonl`. A closed copy gets no such excuse.
- **Cost.** None. That such a step won in etcd cannot be known from the folder, and `verify` names these steps.
- **Test.** `tests/lab/test_verify_after_crash.py` (`test_a_crashed_run_verifies_whichever_log_is_longest`), with forged lines and missing files among them.
- **Rejected.** Listing a step only once a keeper has logged it does not survive a power loss, since neither file is synced.
