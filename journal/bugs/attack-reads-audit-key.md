# attack-reads-audit-key

- **Found by** a model tester of the guards.
- **Showed:** An attack plug-in could open `manifest.json`, two folders above its own file, and read `audit.key`.
- **Cause:** Each host's copy of the bundle had the manifest, and nothing hid the original, or the run's secret, from which the key follows.
- **Fix:** With an attack plug-in the copy has no manifest, the host is handed it, and [a sandbox](../sandbox.md) hides the original and the run's secret.
  A rule against the one file would have made every new file in the host's folder unreadable.
- **Cost:** Without a mount namespace, such a run's plug-ins cannot read a new file that lies directly in a folder above the run's. `verify` accepts a host's copy without a manifest.
- **Test:** tests/service/test_what_plugins_can_open.py, `test_an_attack_opens_no_file_of_its_run_that_gives_the_audit_key`.
- **Guessed wrong:** That a host reads the manifest only as it starts. Restoring and replays read it too, so the process now holds it.
- **Left at the time:** The key is in the host's memory, where `craft` and `learn` run (`test_an_attack_does_not_find_the_audit_key_in_its_hosts_memory`). Keeping the key in
  another process would not help, since the attack could ask that for draws as the host does. The hooks would have to move out, with the views' exchanges between
  machines, which was not attempted. `simulate`, scorers and `verify` read the run's folder as they go, and Landlock cannot hide one file of a folder in use
  (`test_an_attack_cannot_open_the_manifest_in_simulate_or_verify`). There, and in the checker and the builder, the attack also shares a process with the key.
  A key that is written in a spec file, or in another run's manifest, can be read there.
- **Fixed since:** [Plug-ins have processes of their own](../plugin-processes.md), with no key or manifest. Both tests pass. See also [attack-reads-command-lines](attack-reads-command-lines.md).
