# host-without-stores-stalls-mark

- **Found by** a model tester, with a firewall on the keepers' first port.
- **Showed:** A job on all machines stalled at a momentum checkpoint for as long as one of them could not reach the keepers' stores.
- **Cause:** Only a host can send the inputs that it owes. Its node knew that it reached too few keepers, but there was no spare, and the host stayed a member.
- **Fix:** If a job stalls there while most keepers can host, the node pauses its hosts until it reaches them again, as it does for a bad disk. The others then take its workers.
- **Cost:** All of that machine's jobs go without it meanwhile. A fault that begins just before a checkpoint still stalls the job until the node has noticed, which can take over 20 s.
- **Test:** tests/service/test_half_cut_machines.py.
- **Not tried:** Having the leader evict the host that owes. That would be quicker, but changes the protocol.
