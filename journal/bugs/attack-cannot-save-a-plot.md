# attack-cannot-save-a-plot

- **Found by** a model tester of the sandbox.
- **Showed:** Under `run`, an attack that saved a PNG in the project's folder failed the run.
- **Cause:** Pillow opens a new file for reading too. Landlock can allow that in a folder only for all below it, which includes the manifest.
- **Fix:** Hosts get a mount namespace, with empty folders over `bundle/`, `keys/` and the secrets. Landlock keeps them from lifting those.
- **Cost:** One short trial process for each machine. Without root, other users' files appear to be nobody's.
- **Test:** tests/system/test_sandboxes.py, `test_an_attack_makes_and_reads_a_file_above_its_run`.
- **Left at the time:** Where namespaces are refused, Landlock hides the run as before, and the test is expected to fail. Hiding nothing there would let an attack read `audit.key`.
- **Fixed since:** [Plug-ins have processes of their own](../plugin-processes.md), which need no namespace. tests/plugins/test_frozen_folder.py saves plots.
