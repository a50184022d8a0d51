# After the only host's crash, old momentum was replayed though memory had it

- **Found by** a model reviewer of the journal.
- **Showed:** With 10 of 1,000 workers drawn, that concerned about 60% of them.
- **Cause:** The step that admitted a parent was sought in only the last 50 records.
- **Fix:** It is sought back to the last mark. An older one needs no exact date.
- **Cost:** Those records are read, as the replay would have read them.
- **Test:** tests/host/test_left_parents.py.
