# sound-machine-listed-down

- **Found by** a model tester.
- **Showed:** From 2.7 to 3.9 s into a loss of etcd's quorum, nodes listed sound machines as down, and claimed a quorum.
- **Likely cause:** `QueueTable.up` lets reports expire one by one while none can be read. server/http/machines.py takes any that is left for a quorum, and calls the roll only once all have expired.
- **Fix:** None has been tried.
- **Test:** `test_no_sound_machine_is_listed_as_down_while_etcd_lacks_a_quorum` in tests/service/test_known_queue_issues.py, an expected failure.
