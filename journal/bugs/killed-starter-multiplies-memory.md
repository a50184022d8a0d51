# killed-starter-multiplies-memory

- **Found by** a model tester of machines that join and leave, and recovery.
- **Showed:** After one kill of a plug-in's starter, every attacker imported PyTorch for itself.
- **Cause:** Workers are forks, and each replaced the shared loader by one of its own.
- **Fix:** They ask their fork server, which starts one and lends its socket. If that is paused, or the file no longer loads, each starts its own as before.
- **Cost:** The fork server forks no worker while the plug-in loads again.
- **Test:** tests/plugins/test_lending.py.
