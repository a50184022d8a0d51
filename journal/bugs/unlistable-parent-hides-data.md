# unlistable-parent-hides-data

- **Found by** a model tester of the operator's tools.
- **Showed:** A job was refused data that its node's user could read, below a folder with mode 711 that also held the node's.
- **Cause:** Each entry beside the way to a hidden folder needs a rule, and these could not be listed.
- **Fix:** There the names come from the absolute paths in the job's spec and Python files. They open nothing that is hidden, no log and no other machine's folder.
- **Cost:** None elsewhere. A path there that a plug-in computes is still refused, and so is any after the first 200.
- **Test:** the last of tests/service/test_checks_on_nodes.py.
