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

## The storm

On 64 machines no job started, and a keeper accepted 1,200 connections a second for as long as anyone watched. An
overloaded member is silent just as a paused one is, so every call hedged. Each hedge opened a TLS connection, and the
losers were closed, so a member that was late with one answer got a handshake for it, which costs more than the answer.
Each new connection also parsed the cluster file again, and checked every pair of its machines. And each host looked up
each missing peer five times a second, which is 20,000 reads a second while a job of 64 hosts starts.

| Option | Verdict |
| --- | --- |
| A longer hedge | Only moves the cliff, and slows every failover |
| A fixed number of connections to each member | Requests that went to a dead leader hold them for 5.5 s, longer than the election |
| Only keepers talk to etcd, and relay | A Python hop on every call, in the process that must sync the step. Not built |
| **A token bucket for repeats and new connections, smaller in a crowd; attempts outlive their call** | Chosen |

The first version of the bucket recovered *later* than the old code. A crowd spent all its tokens on handshakes with the
paused members, which had to finish 800 of them before anyone was answered. Hence one connection at a time to a member.

128 clients in four processes, three members on one core, paused for 3 s. One run each, on a loaded machine:

| Clients | New connections in the pause and the next 3 s | Answers a second in those next 3 s | Calm again after |
| --- | --- | --- | --- |
| 0.3.3, every 0.3 s | 1,780 | 198 of 420 | 3 s |
| The bucket alone | 1,220 | 0 | 3 s |
| With one connection at a time | 510 | 298 | 3 s |
| 0.3.3, every 0.08 s | 1,460, and 400 more later | 143 of 1,250 | 12 s |
| Now, every 0.08 s | 550 | 350 | 3 s |

So this small rig shows the amplification but not the endless storm: its clients share four interpreters, which brakes
them. [many-machines](many-machines.md) has the real cluster, and the cuts in the requests themselves.

## The load on etcd

| Client | Requests |
| --- | --- |
| A run's leader | A write for each step, a heartbeat every second (0.15 s between slow steps), and 8 reads a second |
| Any other host | A read a second while steps commit. Otherwise 8 a second from the run's first 8 hosts, which stand ready to lead, and from any that is catching up |
| A keeper | 2 reads a second, and 5 while a run is under way. All keys of each member for a comparison, in at most 0.5% of the time |
| A node | A write a second, and 5 reads. Past 8 machines, those that are no keepers read as seldom as every 0.8 s, and leave out the others' health |

Connections stay open. A repeated request or a new connection comes out of a client's budget: 32 at once, 4 more a second,
and one more for ten answers. In a cluster of m > 8 machines, clients that are neither keepers nor leaders get 8/m of that,
but 6 at once, and wait up to 0.8 s before they try another member. So etcd's load grows no faster than the machines, also
when it is slow.
