# `verify` took a search's answer as written

- **Found by** a model tester's reading. Any `search.json` also turned off the check of a sweep's page, and a search deleted a sweep's `planned.toml`.
- **Cause.** Planning a search needs its plug-ins and data, which a reviewer lacks, so nothing was checked.
- **Fix.** search/check.py takes only what was tried, holds each trial's runs to its settings, seeds and share, and has the search's own code find the answer again. The page's heading says whose it is. A search refuses a sweep's folder.
- **Rejected.** Storing the question and making the plans again: stored searches lack it, and a later release plans otherwise.
- **Wrong guess.** That a figure's file equals its copy in the page. A second `savefig` lays it out anew, so it is now saved once.
- **Left.** The note that the worst lies at a range's end rests on the question, and is not checked. A search of 0.8.0 that named a share which it did not run now fails, rightly.
- **Test.** tests/lab/test_forged_search.py changes every field. Each search of test_search.py must pass.
