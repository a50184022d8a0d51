# What is a resume for a job, and how do its schedulers all log the same?

A job's scorer moves with the scheduler, and each one wrote down what it had seen or guessed. In
[the check on 724282c](checking-from-outside.md) that cost two stalls their `step_s`, at steps 807 and 1,600, although the slowest steps are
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

## Logs after power losses

On cd48a1d [all seven rules held](checking-from-outside.md), but `verify` failed on the fetched run. The check was stopped there, the system was fixed, and the run was made again.

`metrics.jsonl` had no `step_s` at steps 2,052 and 2,279, where `steps.jsonl` showed no resume. No committed step was wrong. Three defects
of the shared cluster's logs lay behind it, all as old as the queue:

| Defect | Fix, in 724282c |
| --- | --- |
| Keepers did not sync their copies. Two power losses of all machines cost the events of steps 1,254 to 2,051 and 2,381 to 3,229, and left 2,073 zeros. Zeros also count towards "the longer copy wins" | Keepers sync the logs every 5 s. A node that starts cuts each log at its first zero |
| Each log is the longest copy found, so the two can be of different scorers. Those differ in what they took for a resume, which the ledger does not hold | A fetch sets `resumed` as the metrics have it, and leaves out metrics that are ahead of the steps |
| Any new scorer marked a resume, even at step 2,279, which took 0.37 s | A scheduler's scorer marks one only after a gap 2 s longer than a usual step |

Letting `verify` accept either value was rejected: it would have hidden the other two defects. Copying the logs as a pair would not have
mended runs that are already stored, which a new fetch now does.

On 724282c a copy fetched 67 s after a total power loss verified, and no file had zeros. That run showed the two faults with which this page opens.
After their fix, on 3dffc02, the events had all 45 epochs and one `starting`, and only step 1 lacked a `step_s`.

## What a job's logs hold

| Before a step | `resumed` | `step_s` |
| --- | --- | --- |
| The job was paused for another | true | `null` |
| Most keepers' nodes were stopped together, by `turncoat down`, SIGTERM or Ctrl-C | true | `null` |
| Any failure, even a power loss of all machines | absent | The whole gap, which counts in the summary's speeds |

A running job's events are saved on a majority as they are logged, and its other logs every 5 s. Lost steps and evaluations are written again from the store.

`events.jsonl` has every start, resume, leader and scripted fault, with these exceptions:

- Leaders elected while there was no scheduler are added late, so lines can be out of order. Only the newest 64 can be added.
- A stall that no scheduler saw may show only in `step_s`.
- A scripted fault is missing if its host could not reach etcd for 20 s.
- While the scheduler's disk is full, events wait in its memory. If another node takes over then, only leaders and faults are added later.
