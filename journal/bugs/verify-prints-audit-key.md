# `verify` printed the `audit.key` of a sweep of 0.8.0

- **Found by** a model tester of [the keys in names](tracker-gives-audit-key-away.md).
- **Cause.** 0.8.0 named such cells by the key. `verify` printed the stored names, and quotes old pages where they differ. A resumed `sweep` printed the names too.
- **Fix.** All lines about a sweep or a report pass `without_keys`, which also finds a key that a quotation has cut. `sweep` prints `unkeyed_name`.
- **Cost.** None.
- **Test.** tests/service/test_unkeyed_settings.py.
