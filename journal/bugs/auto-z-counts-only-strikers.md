# auto-z-counts-only-strikers

- **Found by** a model tester who followed the manual as a researcher would.
- **Showed:** With two strikers of eight attackers, ALIE's z fell from 0.674 to 0.074 as participation went from 1 to 0.95.
- **Cause:** Under partial participation it counted the senders, and otherwise the whole table.
- **Fix:** It counts the table's drawn members, whether or not they strike.
- **Cost:** The flaw `z_of_strikers`.
- **Test:** tests/plugins/test_stray_state.py.
