# A slow attack was left out as a late worker

- **Found by** a model tester of the step and its audits. The run finished, and the defense had met no attack.
- **Cause.** The deadline could not tell the lab's own time from an attacker's chosen lateness. The same lost slow `own` and `audit` hooks,
  drafts, and built-in attackers on a busy host. One miss then backed the attacker off, with 20 ms to get in again.
- **Fix.** A host tells the leader whether the lab is at work, and no deadline holds while it is. A worker marks scripted silence and the time in
  `speak` on a page of shared memory (`worker/slate.py`). `host/requests/script_watch.py` gives up on a process that is paused or has stopped running, and
  bounds every wait. The stall's reason names the hook, also at the last step.
- **Cost.** A step takes as long as its slowest running attacker, and a hook that hangs stalls the run until the hang limit ends it. A `slow`
  attacker gets in if another table's hook keeps the step open for longer than it sleeps. No bit of a stored step changes.
- **Tests.** `tests/cli/test_late_hooks.py`, `tests/host/test_at_work.py`, `tests/protocol/test_lab_time.py`.
- **Rejected.** Frames in place of the slate: a host drops those of a worker that floods. Exempting whole tables that define `speak` or
  `withholds` would still lose their slow `write_input`. Closing the step to all others while it waits would name the attackers to the leader,
  and leave out honest inputs for nothing.
