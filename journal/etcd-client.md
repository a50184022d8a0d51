# Asking several etcd members at once

## The problem

Commits must resume within 1.5 s of a machine being killed or paused, and an election takes 0.25 to 0.5 s of that.
A paused member accepts connections and says nothing. A live one that forwarded a write to the dead leader is silent
for seconds too. Yet healthy answers had a p99 of 104 ms under load, so a short timeout would abandon good calls.

## Choice

A call goes to one more member every 0.1 s and keeps the earlier attempts open; the first answer counts. That needs
every transaction to be safe to repeat and to recognise its own success: a commit finds its hash at the head, and
a take-over finds its random token in the epoch's key. Transactions that cannot do that, such as the queue's, go to
one member only and report an unknown outcome.

It is `http.client` and `poll` in the caller's thread, with no event loop or pool. Connecting blocked at first, which
[could double an election's cost](late-steps.md#the-18-s-a-blocked-connect-doubled-etcds-election). I did not build the simpler
client with plain timeouts to compare.

## Figures

`python -m bench.ledger failover`: from the fault to the next committed step, the victim being the machine of
etcd's leader. Ten faults of each kind, load average above 100 on 32 cores, heartbeat 50 ms, election 250 ms:

| Fault | Median | Longest |
| --- | --- | --- |
| Paused | 0.47 s | 0.91 s |
| Killed | 0.37 s | 0.62 s |
