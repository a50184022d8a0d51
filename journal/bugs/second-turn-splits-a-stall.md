# second-turn-splits-a-stall

- **Found by** a model tester of the pages.
- **Showed:** One stall showed as two, lasting "unknown" and "2.0 s".
- **Cause:** Sightings were merged only if the commits around them gave the gap, which they do not across a new turn.
- **Fix:** All sightings after one step are one stall. Its length stays unknown if the job was down for a part of it.
- **A changed test:** `test_a_restart_leaves_nothing_of_the_session_and_a_stall_lasts_until_its_cancel` waited for that second row. It now waits for the second sighting in the events, and wants one row.
- **Cost:** None.
- **Test:** tests/service/test_page_texts.py.
