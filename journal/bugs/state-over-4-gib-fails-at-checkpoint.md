# state-over-4-gib-fails-at-checkpoint

- **Found by** a model tester of the limits.
- **Showed:** 269M parameters with AdamW failed at the first checkpoint, with `StopIteration`.
- **Cause:** a snapshot had its state in one MessagePack `bin`, which holds less than 4 GiB.
- **The same mistake:** a state or a model on its way to the scorer's process was one `bin` too. Frames to keepers, and between hosts, were limited to 4 GiB.
- **Fix:** such a state is a list of bins of 2 GiB. A clean process gets and gives large bytes in parts. A payload may have 1 TiB, and room for it is still made only after its header has proved authentic.
- **Found next,** with a snapshot of 4.4 GB on real keepers: it could be stored and never fetched, since a keeper reads and hashes a file before it answers, and had 3 s. After such a failure the caller now asks for the size (`GetSize`), and allows 50 MB/s.
- **Not tried:** a whole `run` of that size, which needs over 34 GB.
- **Cost:** a new form of snapshot, only for states that could not be stored before. All others keep their bytes.
- **Test:** the last two in tests/protocol/test_record.py, tests/system/test_large_calls.py and tests/ledger/test_large_files.py.
