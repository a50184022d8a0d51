# full-keeper-never-thins

**Found by:** a model tester of storage and recovery.

**How it showed.** One job filled the smallest keeper. It still held 524 MB of aggregates after the job's end, and took no step of any job.

**Cause.** It thinned only behind a checkpoint of its own, and had no room for one. `ended_mb` applied only to a complete copy.

**Fix.** A keeper whose catching up meets a full disk asks the others for their floors, and thins to the highest. A floor lies at or before a committed
checkpoint, which a majority holds. `ended_mb` applies before older steps are fetched. Thinned files that wait to be written over are freed before a
write is refused. If not even a label fits, the files go first.

**Cost.** One more message between keepers, `GetFloor`. A keeper of 0.6.0 refuses it, which does no harm.

**Test.** The last three of tests/ledger/test_floors.py.
