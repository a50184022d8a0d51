# Variables with computed names, those that libraries read, and paths did not count

- **Found by** its developer, as a known issue.
- **Cause.** Only constant names in the plug-in's code were known.
- **Fix.** A check notes each variable that is asked for. It counts if the plug-in's own code asked, or if a library did and a module or settings file has the name. For steps, code that computes any name counts all its texts in capitals. A path counts for a resume by the held files that it leads to.
- **Cost.** Unset variables no longer enter a report's hash, since libraries may ask for more in one run than in another.
- **Test.** `test_a_variable_counts_however_it_is_read` and `test_a_path_counts_by_the_held_files_that_it_leads_to` in tests/plugins/test_alike.py.
- **Left.** A name that only a step puts together, and one that only native code or an unasked library reads. Counting all that libraries read was ruled out: they read `COLUMNS` and `DISPLAY` too.
