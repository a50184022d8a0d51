# branch-keeps-state-across-module

- **Found by** a model tester of what researchers use.
- **Showed:** New code in a module got the old defense's state and the workers' old slots.
- **Cause:** Only the plug-in's own file told whether a part had changed.
- **Fix:** A part has also changed if a file that it imported or read has, also beside a plug-in that has moved. A file that only `files` names, and that no check saw it read, is not compared.
- **Cost:** A comment in such a module also makes the part begin anew.
- **Test:** tests/lab/test_fresh_parts.py.
