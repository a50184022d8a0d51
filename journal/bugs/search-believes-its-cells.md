# A search did not read its settings back from its runs

- **Found by** a reader of [the fix of its shares](search-reports-share-it-did-not-run.md). No input is known that still shows it.
- **Cause.** A trial was labelled with the settings that it was asked for, whatever its cells held. Only tests and `verify` compared the two.
- **Fix.** Before it writes an answer, a search applies each trial's settings to the spec anew, and compares that with each run's manifest, as a resume does. It compares each share with the attackers in the summary.
- **Cost.** One more reading of each manifest.
- **Test.** `test_a_search_gives_no_answer_from_runs_of_other_settings` in tests/lab/test_forged_search.py, which plants the old mistake.
