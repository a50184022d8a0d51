# client-split-by-spelling

- **Found by** a model tester.
- **Showed:** `Graz` and `graz` in a table's `group` column became two clients, with no note.
- **Cause:** Ids were taken as written, unlike labels and features.
- **Fix:** In tables, arrays and plug-ins' data alike, ids that look the same (a separate accent, outer spaces) are one. Two that differ only in case, in marks or in how a number is written are refused by name. The flaw is `ids_as_written`.
- **Not chosen:** Merging them all: ids that differ only in case can be real. The labels' rule by itself took `1_23` and `12_3` for alike, so the runs of digits must agree too.
- **Cost:** Data with such real ids must number its clients.
- **Test:** tests/training/test_clients.py.
