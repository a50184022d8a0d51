# hung-disk-keeps-its-workers

- **Found by** a model tester.
- **Showed:** With a quarter of the workers expelled, one frozen disk stalled a job for as long as it lasted. A kill of that machine cost 7 s.
- **Cause:** Workers waited for their logs while their host was heard, and a slow disk lost its workers only after a seal, which never came.
- **Fix:** A write of 1.5 s loses a machine its workers, and after 4 s its node pauses its hosts ([bad-disks](../bad-disks.md)).
- **Test:** tests/service/test_bad_disks.py, tests/simulation/test_slow_machines.py.
