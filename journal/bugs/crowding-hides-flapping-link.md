# crowding-hides-flapping-link

**Partly fixed.** 0.6.0 has it too.

- **Found by** a model tester.
- **Showed:** three hosts each stood still for 0.18 s in each 0.6 s, and one machine's link was down for 2 s in each 3. No machine was named in 55 s, and gaps between steps reached 25 s.
- **Cause:** `LinkOutages` excuses an outage if twice the pauses of both ends exceed its length. On crowded cores they always do. The simulator shows the same: it named that link in none of 12 runs.
- **Tried,** in the simulator only, for outages on crowded cores in which the other machine's kernel was silent too:

  | Change | Runs of 12 that named the link in 30 s |
  | --- | --- |
  | The pauses count once, not twice | 1 |
  | They do not count | 11 |

- **Why neither was kept:** the second rests on the time since TCP's last acknowledgement. The simulator knows whether a link is cut, but by the code a real kernel also seems silent when both hosts stand still and send nothing. Healthy machines on saturated cores could then lose their workers, which is [the trouble that the grace ended](../crowded-cores.md). And a link that resends many packets is spared that check, so a real one might still be missed. Neither doubt was measured.
- **A second cause** explains the first row. Of three machines the other two have no quorum, so the leader resigned in every outage, and its successor had counted none. A member's grace makes it seem to hear the lost machine.
- **Fix:** the leader waits out that grace before it resigns, and pauses count once on crowded cores. Asking for a silent kernel as well passed in the simulator and failed on real links, where another member often notices first.
- **Still open:** in one run of the script the link was named after three outages in 33 s, so most were still excused. The longest gap was 6.2 s.
- **Tests:** the last in tests/simulation/test_crowded_cores.py, and [the script](../../tests/finds/crowding-hides-flapping-link).
