# A walk of `runs/` found nothing after the same line had walked the project

- **Found by** a model tester. A defense silently took its default.
- **Cause.** A walk was known by the lines on the call stack, and one that had begun at the top was never forgotten.
- **Fix.** The standard library's walkers are wrapped, and what each skips follows from its own arguments. That holds only while the walker itself runs, so a loop's body may begin another. No stack is read.
- **Cost.** A library that has taken `os.walk` by name before the plug-in loads, and `os.fwalk`, skip no run. They get the true entries, or a refusal.
- **Test.** `test_what_a_walk_skips_follows_from_its_own_start` in tests/plugins/test_links_and_walks.py.
- **Ruled out.** Telling a walk from the order of listings: a `glob` of the top and then a walk of `runs/` make the same calls. Skipping nothing: `rglob("*.csv")` would read each earlier seed's results.
