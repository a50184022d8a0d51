# job-walks-other-data

- **Found by** a model tester of the snapshot.
- **Showed:** A job's `load` walked other files than a local one, and the author's trial agreed with the job.
- **Cause:** Entries of `os.scandir` did not show links, and a folder with a `CACHEDIR.TAG` looked empty.
- **Fix:** [Entries show links](check-shows-files-as-broken-links.md). A job's `load` that walks into a cache is refused, until `files` names it.
- **Test:** tests/plugins/test_links_and_walks.py.
- **Later:** [The data are compared instead](notebook-in-data-refuses-job.md), also for `.git` and virtual environments.
