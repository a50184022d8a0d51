# A machine with an unfit etcd could not start after its joining was called off

- **Found by** a model tester, on the rebuilt change of keepers and before its release.
- **Showed.** A machine with etcd 3.3 was named a keeper, and was down while the change was called off. Its node then exited with 2 at each start.
- **Cause.** Its disk remembered it as joining, and the node checked etcd before it could hear otherwise.
- **Fix.** Only a keeper that counts is refused at its start. For one that is joining or leaving, the running node checks etcd, reports what is wrong, and starts the keeper if it can.
- **Cost.** Such a keeper starts only once its node has loaded. No format changes.
- **Left.** `set-keepers` still accepts such a machine, and the change waits until it is mended or called off. By the code, a full keeper that is down through a whole change to three still needs a fit etcd for its next start.
- **Test.** tests/service/test_new_keepers.py.
