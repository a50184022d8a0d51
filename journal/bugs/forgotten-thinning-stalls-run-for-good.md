# forgotten-thinning-stalls-run-for-good

**Found by:** a model tester of storage and recovery.

**How it showed.** One machine was wiped, and the only keeper killed five steps later. Every replay then failed for an aggregate that had been thinned.

**Cause.** A keeper saved its floor only every 256 steps, and counted on the head's record to give it again. That record lets nothing go while a
machine is away. The keeper then answered "not found" for thinned files, and the replay took that for a passing fault.

**Fix.** See [thinning](../thinning.md). The label is written before any file goes. A keeper that opens a copy thins it to the highest floor that
any recent record allowed, which mends labels of 0.6.0 and lost ones. A replay takes a file that no keeper has for thinned, and plans again without it.

**Cost.** Two more syncs in each thinning: at most four times a second on a keeper, and once a step in `simulate`, on its writing thread.

**Test.** tests/ledger/test_floors.py and tests/cli/test_thinning.py.
