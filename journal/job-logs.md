# What is a resume for a job, and how do its schedulers all log the same?

A job's scorer moves with the scheduler, and each one wrote down what it had seen or guessed. In
[the fifth check](fault-checks-fifth.md) that cost two stalls their `step_s`, at steps 807 and 1,600, although the slowest steps are
what a run under faults is judged by. It also lost 7 of 47 leaders, and each new scheduler logged `starting`.

## Resumes

| Option | Verdict |
| --- | --- |
| A new scorer marks a resume if the gap is 2 s over a usual step | What 0.3.2 did. It drops exactly the slow steps, and two scorers can disagree |
| Any gap over some minutes is a resume | All scorers agree, but a short pause counts as a step and a long stall does not |
| The job keeps the times at which it was started again | They would be compared with commit times from another machine's clock |
| The job keeps the step at which it was paused | Hosts commit a few more before they hear of the pause |
| Only a pause is a resume | A night between `down` and `up` would count as a step, and ruin `steps_per_s` |
| A resume is when no host survived | A new scheduler would have to wait for every node's word, and the worst failure would still go uncounted |
| The ledger keeps the head at which a job that was stopped on purpose is started again | Chosen |

The scheduler writes that key in the transaction that starts a paused job, on condition that the head has not moved. A scorer reads the
keys with the head, in the one read that it made already, so it cannot know a step and miss its mark.

For a stopped cluster, a keeper's node that is told to stop says so in its last report, before it stops its etcd. A majority can always
do that, as the quorum lasts until they have. A node that starts and finds those reports notes the resumes, before it reports or starts a
host. Older releases' reports lack the field and read as stopped, which is what an upgrade is. No stored format changed.

The price is that a power loss of all machines is now one slow step, however long. So is a stop that finds the quorum gone already.
`turncoat run` and `simulate` start together with their scorer, so its start remains the fact there.

`reconcile` stays. Logs are copied one by one, so the metrics can be ahead of the steps, and jobs that 0.3.2 or earlier stored can still
have logs that disagree.

## Leaders and starts

Logging the first leader that a follower sees would have mended only the last epoch before it. The record has two in a row missing, 18 and 19,
and again 26 and 27. etcd's own history is compacted every minute. So the transaction that raises the epoch also notes the election, and a follower
adds whatever its log lacks. 64 are kept, which is over 90 s of the quickest turnover seen, against about 8 s in which a log can be blind.

A job is starting if its head is 0 or has a resume. Otherwise a new follower says nothing until it sees a commit or a stall, and takes the
last state from the log. It calls 3 s of silence a stall, where it used to allow 30 s for a start.
