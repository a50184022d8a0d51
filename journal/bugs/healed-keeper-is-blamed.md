# healed-keeper-is-blamed

- **Found by** a model tester.
- **Showed:** A keeper was said to reach too few others for a minute after its link had healed.
- **Cause:** A transfer that timed out counted for that long, whatever the tries found.
- **Fix:** Once failed tries pass again, only transfers that began later count.
- **Test:** `test_files_that_were_stuck_on_a_link_do_not_count_once_it_has_healed` in tests/service/test_scheduler.py.
- **Left:** A fault that the tries never see still costs the minute.
