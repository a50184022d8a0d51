# Scripted faults

## The problem

A researcher writes "kill the leader as step 15 commits". That must strike in that phase, which may last a few
milliseconds, and only once, although the step is then tried again.

## Who strikes

The launcher sees a run only through the ledger, ten times a second, and never sees a phase. A host knows its phases,
but cannot wake itself from a pause or keep itself down. A detached helper for each fault could outlive the run.

So the work is split. The host appends the strike to a log, syncs it, and sends the signals, to itself last. The
machine's supervisor follows that log: it wakes the paused, holds back restarts, and wipes disks. The log also makes a
restarted host skip what it has fired, so a wipe spares that one file.

## Once

A local log is not enough when the victim is a role. Each new leader would try step 15 again, find nothing in its own
log, and kill itself, until every machine had. Such faults are first claimed in etcd. If the claim's outcome is
unknown the fault does not strike, so the promise is at most once, and `events.jsonl` says what struck.

## What went wrong

Each of these was found by a test that compares the strikes in `events.jsonl` with the spec.

- "A random host" was first drawn from all machines. When that one was away, nothing struck. It is now drawn from the
  machines that take part in the attempt, which makes it a role, and so claimed in etcd.
- "An auditor" was first one that had been sent its request. An auditor whose target is on another machine gets its
  request only when the target's parent arrives, so often there was none as the phase began.
- A claim had 1 s and one try. At a load of 250 on 8 cores a fault did not strike, and etcd's log held no claim for it. A slow
  etcd loses a strike in just that way, so a claim now has 20 s, and is repeated under a token of its own.
- A test paused a worker at the send of step 8 and expected 7 committed steps. It sometimes got 6, rightly: the audits
  of step 7 overlap that send, and the paused worker was one of its peers. The manual now says so.
