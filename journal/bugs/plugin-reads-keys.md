# plugin-reads-keys

- **Found by** a model tester of the guards.
- **Showed:** Any researcher's plug-in could open `keys/secret`, and so become an administrator. `data.path` could name that file too.
- **Cause:** Jobs ran as the node's user with nothing hidden. Builders, hosts and scorers also held the secret, and the certificate for etcd.
- **Fix:** Landlock for every process of a job, keys derived for each run and handed over, and a relay to etcd. [The design](../sandbox.md) has the reasons.
- **Cost:** About 10 ms a step for a job with plug-ins. They write only their own and temporary folders. Keepers speak another protocol.
- **Test:** tests/service/test_what_plugins_can_open.py, tests/system/test_sandbox.py and tests/ledger/test_permits.py.
- **Left at the time:** A plug-in can do harm without opening anything (`test_a_plugin_cannot_change_the_mode_of_a_key`), and kernels without Landlock hide no file.
- **Fixed since:** [job-harms-its-node](job-harms-its-node.md), and that test passes. A kernel without Landlock still hides no file, and `node` says so.
