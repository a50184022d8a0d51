# failed-extension-unfinishes-run

- **Found by** reading the code.
- **Showed:** An extension that failed after some steps left a once finished run `failed`, and so out of every report.
- **Cause:** It works in the run's folder, and only one without a step was undone.
- **Fix:** An extension first copies the finished run. If it fails, the copy takes the run's place, and the extension moves to `failed-extension-N/` with all its steps. Cutting those steps off was rejected: they are committed, and the extension has thinned what the run ended with. Links alone do not do either, since thinned files are written over.
- **Cost:** Disk while it runs: a second copy of the aggregates, checkpoints, logs and etcd. Records, inputs and the bundle are links.
- **Test:** tests/cli/test_failed_extension.py.
