# full-disks-drop-events

- **Found by** a model tester, with all keepers' disks full.
- **Showed:** A job's `events.jsonl` lacked the leaders that were elected meanwhile, and nothing said so.
- **Cause:** An event that the disk refused was dropped, and counted as logged. A write that was cut short passed for a whole one.
- **Fix:** Such events wait in memory, in order, and are written within a second of there being room.
- **Cost:** Up to 10,000 events in memory. They are lost with their process, after which the next scorer adds leaders and faults from the ledger.
- **Test:** tests/lab/test_unwritten_events.py.
