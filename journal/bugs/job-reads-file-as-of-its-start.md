# job-reads-file-as-of-its-start

- **Found by** a model tester.
- **Showed:** A config that was edited after `submit` had returned reached the jobs of that submission.
- **Cause:** Files were pinned as the bundle was built, which may be hours later.
- **Fix:** The submission's check pins what the plug-ins read or import, and the node adds those pins and copies to the package. A job that
  comes to pin such a file takes it from there. Where only the file itself will do, as for `import`, a change fails the job by name.
  A defense is now first loaded from the bundle, so what its helper modules read as they are imported is pinned too.
- **Cost:** The check hashes those files, and a package grows by up to 64 MiB. A waiting job no longer sees what an earlier job wrote to a file that was
  there at `submit`, until it writes that file itself. An edit to a helper module fails the jobs that wait.
- **Rejected:** Hashes alone, or refusing newer files. Both would fail a sweep whose first job appends to a log or a cache that the next reads.
- **Test:** tests/service/test_submitted_files.py.
- **Left at the time:** An absolute `data.path`, and what a data plug-in opens. Data is too large to copy. A hash of the files would fail a plug-in that
  keeps a cache on each keeper, and one of the examples would fail it on keepers whose processors round differently. tests/test_known_issues.py shows it.
- **Fixed since:** A job fails if its examples are not those of [its author's task](../authors-task.md).
