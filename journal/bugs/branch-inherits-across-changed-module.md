# branch-inherits-across-changed-module

- **Found by** a model tester of experiment identity.
- **Showed:** Adagrad got a momentum as its sum of squares, and diverged.
- **Cause:** Only the plug-in's own file told whether a part had changed.
- **Fix:** A part has also changed if a file that it imported or read has, also beside a plug-in that has moved. A file that only `files` names, and that no check saw it read, is not compared.
- **Cost:** A comment in such a module also makes the part begin anew.
- **Test:** tests/lab/test_fresh_parts.py.
