# On two machines, a hung disk cost 4 s more than a kill

- **Found by** the developer of the fix for hung disks.
- **Showed:** Its workers moved only after its node had set it aside, and after the 5 s for which an absent machine keeps them.
- **Cause:** Machines were compared only from three on, since of two either could be the cause.
- **Fix:** That does not hold for a write that takes over 1.5 s, and four times the other's. That machine loses its workers as in a larger run, unless both disks hang.
- **Cost:** Its partner runs all workers until the probation is over.
- **Test:** `test_of_two_machines_one_whose_disk_hangs_loses_its_workers_before_its_node_sets_it_aside` in tests/simulation/test_slow_machines.py.
