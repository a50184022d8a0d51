# What do the keepers, the launcher and the node destroy, and why is that safe?

Every place in `ledger/`, `launch/`, `server/node.py` and `server/up_down.py` that deletes, truncates, overwrites or wipes. `write_atomically` leaves the old bytes or the new.

## etcd's folder

| Where | What | Why it is safe |
| --- | --- | --- |
| `rejoin._join` | Removes its member, and wipes the folder | A quorum answers, [is this disk's cluster and knows its last incarnation](keeper-identity.md), and most of its other voters hold the same, checked database |
| `rejoin._join` | Removes a member named for a machine that is no keeper | The file's keepers equal those in etcd |
| `rejoin._must_give_way` | Removes another keeper's learner after 20 s | A learner has no vote |
| `rejoin._require_sound_others` | Removes its own member | Only one whose disk it does not have |
| `rejoin.on_start` | Wipes for a new cluster | All keepers answer, no log has an elected term, and none has a store or has ever served. The ticket shows that the disk is as reported |
| `rejoin.on_disown` | Marks the folder as damaged | Its checksum is wrong, or two copies agree against it. The wipe comes only with `_join` |
| `wal.commit_whole_log` | Cuts a torn tail, and appends a state | Only on the highest log of all, or on one of two voters, and with all stopped. etcd would cut that tail too |
| `member.start`, alone | etcd drops the other members | As above. They rejoin by `_join` |
| `wal.release_space` | Deletes `*.tmp`, and cuts the log's unwritten end | etcd is stopped, it ran in this process, and reading ends there anyway |
| `member.trim_log` | Empties `etcd.log` | Only messages |
| `identity.raise_incarnation` | Replaces `keeper/identity` | After the check, with a claim that etcd has committed |

## Stores

| Where | What | Why it is safe |
| --- | --- | --- |
| `replicas._remove` | A run's folder | Only for a tombstone, in the confirmed cluster. Never for a missing head |
| `store.remove_losers` | Files of a step that its record does not name | The log names that record, and it was read and hashed |
| `store.raise_floor`, `_scratch_for` | Thins aggregates and passing snapshots, and writes over their files | Never past the checkpoint of a head that this copy has hashed. The rename is synced before the reuse |
| `store.thin`, short of room | The aggregates and snapshots for the replay of lost parents | Only up to the step for which three hosts were seen to have each file, and never the checkpoint. The label gets the floor first |
| `Store.__init__` | Files below the floor of an open copy's label | A thinning had begun on them |
| `store.close` | Files beyond the log | The run has ended, or the incarnation has risen and the log was read through a write. So none can commit |
| `Store.__init__` | Cuts the log at a damaged entry past `whole`; writes a damaged label anew | A majority logs it, or etcd still has it. A label of another format or run is refused |
| `store.mend_log` | One entry, or the whole file around a bad sector | The entry fails its checksum, and another keeper gave a sound one |
| `store.write` | Replaces a file | It has the same hash for a name, and the new bytes were checked |
| `store.rest`, `_remove_scratch` | Scratch files | Nothing names them |
| `scrubbing.save` | Its place | Losing it costs time |

## Keys in etcd

| Where | What | Why it is safe |
| --- | --- | --- |
| `client.commit` | The head, and the commit 32 steps back | Conditional on head, epoch and incarnations. A keeper acknowledges nothing over 16 steps past its log |
| `client.take_over`, `beat`, `end`, `announce` | The lead, old elections, hosts' ports | Conditional on the epoch, or on the run being under way |
| `client.reopen` | The end of a finished run | Only to extend it, under the folder's lock, and conditional on the epoch |
| `client.delete` | All of a run | Asked for by the queue. A run's id is never used again, so a late repeat changes nothing. Tombstones never expire |
| `replicas._release_commits` | An ended run's last commits | A majority has logged them |

## Files of a cluster or a run

| Where | What | Why it is safe |
| --- | --- | --- |
| `moving._refresh` | The ports in the cluster file | No keeper runs on its disks, the plan was made first, and `.moving` has a killed move repeated |
| `cluster.replace_machine` | A machine's entry | Asked for, and that keeper does not answer |
| `cluster.write_local_cluster` | A new cluster file | There is none, under the folder's lock |
| `keys.write_keys` | Certificates | They follow from the secret, which it keeps |
| `keys.retire_secret` | The secret | It is first stored under a number above all others |
| `signing.drop_keys`, `passing_keys` | A run's `keys/` | Made anew at each start. A secret that signs the run is first stored with the user |
| `local._remove_false_start` | Our names in `--out` | `.starting` says that we made them, and there is no bundle, so no step |
| `launcher.run` | `summary.json` | The run goes on, and it is written again |
| `reopening._save_parents` | Saved parents | Replayed, and checked against their digest when used |
| `machine.forget` | A host's folder | Its job has ended or left. Only folders named like a job's run, in a folder that `node` has accepted |
| `machine.copy_bundle`, `_prepare_host` | A host's copy of the bundle, and its refusal | The original stays |
| `machine._wipe` | A machine's folder | A scripted fault of `run`, which a shared cluster refuses |
| `up_down` | `admin.token`, `up.pid`, `processes.json` | They follow from the secret or from what runs. Nothing is written before the refusals |
