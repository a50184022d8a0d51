# top-ups-wait-in-turn

- **Found by** a model tester of the steps.
- **Showed:** 25 silent workers of 100 held one step for 19 s. It now takes 1.5 s.
- **Cause:** Each wait added only as many as were lacking, and its floor grew with the silent ones.
- **Fix:** Each wait doubles the top-up. Only the usual time of a quorum grows with the draw, and the floor does not. Once the wait is over, the top-up is cut back to the least that has a quorum, once. A first try still took 20 s soon after a start, when each wait had the floor of 3 s. Now only the first has.
- **Cost:** Up to twice as many workers compute as are needed. If the quorum needs inputs that the lab holds back, they all stay drawn. A leader's first step [was fixed later](top-ups-wait-in-first-step.md).
- **Test:** tests/simulation/test_participation.py, `test_a_line_of_silent_workers_holds_its_step_for_only_a_few_waits`.
