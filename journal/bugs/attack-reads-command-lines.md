# attack-reads-command-lines

- **Found by** the sandbox's author, as a known issue.
- **Showed:** An attack read `--set audit.key=...` in `/proc`. In a run of 0.5.0 it could read the spec.
- **Cause:** All of `/proc` was readable. Blanking our own command line would have left the shell's and `sudo`'s.
- **Fix:** A second layer of Landlock hides every other process. A rule cannot name a later fork, so the thread that sees file calls hands a fork its own files. Variables that name the key are dropped, and a spec with a key is hidden from an attack of 0.5.0.
- **Test:** tests/plugins/test_hidden_key.py.
- **Wrong guess:** That the rules could be made after the thread had started. Listing `/` then counted as the plug-in's read.
- **Left:** That thread shares the attack's memory, so native code could take it over. A variable that holds the bare key under another name is passed on.
