# replaced-etc-hosts-stalls-job

- **Found by** a model tester of the shared cluster.
- **Showed:** After `sed -i` on /etc/hosts, a job stalled for good at the next restart of a keeper.
- **Cause:** To hide /etc/turncoat/keys, the sandbox allows the other entries of /etc one by one, by inode. Landlock takes no rule later, so the host could not read the new file.
- **Fix:** In a cluster that uses names, a host or scorer is stopped in good order and started again when `hosts`, `resolv.conf` or `nsswitch.conf` is replaced in such a folder.
- **Rejected:** Remembering the last address. It fails once a name gets another, or a keeper is replaced. Letting the node look names up needs a new way out of the sandbox.
- **Cost:** A restart of a few seconds for each replacement, and only if `keys/` lies under /etc.
- **Test:** `test_a_sandboxed_process_starts_again_when_a_file_that_names_machines_is_replaced` in tests/service/test_supervision.py.
