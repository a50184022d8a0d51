# pages-disagree

Nine faults of the pages, found by a model tester in Chromium. The tests are in tests/service/test_pages_agree.py, and use a real browser.

| Showed | Cause | Fix |
| --- | --- | --- |
| "4 convicted and expelled" beside "0 convicted", with no names or proofs | Only a committed record held convictions, and theirs was the step that stalled | The leader's status carries them, and the follower logs each with its proof. Pages list them as not committed |
| A gap of 11.7 s "lasted" 9.4 s, and one outage showed as two stalls | Lengths came from the changes of state, which are seen late and may flicker | A stall is the gap between two commits. That also frees it from the schedulers' dates |
| A job's page lacked its report's warnings, its seed and settings, and who ran which attack | The warnings were a part of the report's layout | Both ask the stored run. Attackers are placed anew from the spec, with no plug-in run |
| A worst case told neither its seeds nor that it leaves out the control | The attack's name took the seeds' place | Both are told, in LaTeX and in the maps too |
| `1e30` with 31 digits | Every whole float was made an integer | Its shortest spelling |
| No loss after diverging at step 1, and "final" figures of cancelled jobs | A curve without a finite point was left out, and the label was fixed | The loss is ∞, and the label names the step |
| 2 minutes left for a few seconds' work | The speed's window held the stall | The window starts anew after one |
| The banner blamed a sound keeper | It listed each member that had not answered, and none does without a quorum | The node asks each keeper, and each member for a read that needs no quorum |
| An unknown submission looked empty, and tables lost the focus | An empty list was taken as an answer, and a redraw replaced the focused link | An error. The focus goes to the same link, also in another table |

- **Cost:** A heartbeat in a stalled step carries up to 8 proofs, in turns, which is under 2 kB. The 171 of a third of 512 workers take 22 heartbeats, or about 3 s.
- **Not taken:** All proofs in each heartbeat would write 7 times 40 kB a second to etcd, for as long as the stall lasts. Counting them in the summary would give it a figure that `verify` cannot check.
