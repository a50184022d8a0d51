# A running job follows the pool

A job that began on 3 machines stayed there when 5 more joined, at 2.1 to 2.6 steps a second. Submitted anew it made 3.6 to 4.4. Lost machines kept their places until somebody removed them.

## Borrowing

| Option | Verdict |
| --- | --- |
| Share all machines out anew whenever a job comes or goes | Every submission would move every job |
| Widen to what the estimate would give today | The estimate knows nothing of the links, and a round costs more with each machine |
| Add one machine at a time while the speed rises | Five moves and five timings take minutes, and one machine's gain is within the noise |
| **Take all that the estimate wants, time it, and go back if it is no faster** | **Chosen.** One move if the estimate is right, and two if it is wrong |

Borrowed machines are the last of a job's, and stay second-class: a waiting job gets them before anything is paused, whoever has used more. So borrowing never costs another
researcher a start, and the rules for fair shares did not have to change. The job's own machines stay booked for the memory that it needs without the others, so it can always go back.

A trickle of jobs could keep a borrower moving. So its wait for an idle machine doubles with each return. On the simulated clock of tests/service/test_resizing.py, with a job every
half minute to two minutes and moves of 4 s, it loses under a tenth.

At first a trial lived in the scheduler's memory, and a model tester showed that a slower job then kept its machines after a change of scheduler. It is now stored with the job.
New hosts join only once they are ready, so a trial fails only after 42 s.

On a real cluster, a job with `late = "wait"` went from 3 machines to 6, and to 4 for a waiting job. Its longest gap was 0.6 s, and it had the bits of `simulate`.

## Dropping

A removal is an administrator's word, and the node then refuses to start. That would be wrong for a machine that was only off for repairs. So a *dropped* machine is a removed one
that its own node takes back. One of the cluster file stays in the list as down, since somebody may have to mend it.

Numbers are still never given to another address, so pre-emptible machines with ever new addresses use up the 256.
