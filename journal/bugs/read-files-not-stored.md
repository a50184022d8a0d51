# A file that a plug-in read was not stored

- **Found by** model testers of plug-ins, and listed as a known issue.
- **Showed:** after the file changed, the run no longer verified, and a resumed one went on with the new contents.
- **Cause:** only the plug-in's own file was copied into the run.
- **Fix:** while a bundle is built, Python's audit hook notes what plug-ins open. Defenses and attacks have no trial call, so the files that they name are added.
  The bundle holds copies, `open` hands those out during that plug-in's calls, and other ways to open a file insist on its hash. Resuming is refused
  while one differs, and reports tell such runs apart.
- **Cost:** up to 64 MiB in a bundle. A model's weights that were only saved again now stop a resume. A run without such files installs no hook in its hosts.
- **Rejected:** a trial call of a defense on made-up rows, since it has the plug-in's side effects. Storing every named file, which would freeze a
  plug-in's own log. Failing the run at any read that was not foreseen, which a library's cache would set off.
- **Second fix:** the first guessed from the source which files are read and written, and was wrong four times. Now every process watches real opens. What is first
  read in a step is noted beside the bundle, and imported code is pinned too. A folder takes 256 copies, since a job's 10,000 took 114 s to store.
- **Its cost:** every process with a plug-in has the audit hook. An edit to a helper module stops a resume or a branch until it is undone.
- **Rejected:** hashes without copies, since an edit for the next experiment would fail a running one. Committing pins with the step, since machines read different files.
- **Left at the time:** a file that `os.path.exists` or a step finds missing and that appears later, reads by native code or by a plug-in's own threads, and a job's notes, which stay on its machines. For want of
  those, a job's report counts every file that its plug-ins name. tests/test_known_issues.py shows the first.
- **Tests:** tests/plugins/test_read_files.py.
- **Fixed since:** [A run holds one snapshot of its plug-ins' files](../one-snapshot.md), and [compares them as parts](../experiment-identity.md).
