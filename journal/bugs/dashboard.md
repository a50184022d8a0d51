# dashboard

Ten faults of the pages, found by a model tester in Chromium. The tests are in tests/service/test_true_pages.py, and
use a real browser. The eighth, an unmarked bound in `worst.csv`, went with [diverged-loss-dropped](diverged-loss-dropped.md).

| Showed | Cause | Fix |
| --- | --- | --- |
| 100.0% admitted with inputs left out. 56.3% on the page and 56.2% in the report | The page had a rule of its own, and JavaScript rounds a tie up | The report's rule, on the float's exact digits. A test holds the two languages against each other |
| A job's scripted fault was in no event | Only the victim's machine knew, and the scorer runs on another | The host notes each strike in etcd, before it strikes itself, and the scorer logs the notes |
| "0 of 4 up" without a quorum | Machines report through etcd | A node that sees no report asks the other nodes directly |
| Signing out while offline did nothing | The browser waited for the node | It forgets the session first, and tells the node until that answers |
| "Figures as of step N" were a stretch's mean, or the last finite loss | They were read from the thinned curve | The view has each line's own last figure, with its step |
| A run fetched during a stall lacked its last conviction | A step is measured only once the next has committed | A report reads such steps' records from the folder's store |
| "6 admitted" for 8, and "stalled" under "cancelled" | A worker counted under one mark only, and a view without a step left the old grid standing | Inputs and convictions are counted apart, and the job's state says whether it stalls |
| The title, the name and an old error outlived a session | Each was cleared in another place, or in none | One function clears all, also when another tab changes the session. Late answers are dropped |
| Cancelled jobs were "stopped" in a report | A summary has no state `cancelled` | Reports and their exports use the queue's word |
| A stall counted the time that the cluster was down | It was taken to last until the next start | Its length is then unknown: a process that is killed logs no end. Only a stall that a cancel ends has one all the same, from its start to the cancel |

- **Cost:** A strike in a job takes one write to etcd, for which its host waits, and about 150 bytes there until the run is deleted.
  Without a quorum `/api/machines` and `/metrics` wait 1.5 s for nodes that are silent.
- **Not taken:** The node could have noted strikes without holding up the host, but one in the last step would have raced with the job's end.
