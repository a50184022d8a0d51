# narrow-leader-stalls-job

- **Found by** a model tester, first on real machines.
- **Showed:** when the leader's link narrowed to 10 Mbit/s, nothing committed for up to 25 s, and the status blamed other machines.
- **Cause:** the leader missed the others' pings and put them out. Handing them its state as they came back counted as a recovery, which excused its own reports.
  From 10 s into the stall every beat forgave all machines, itself included.
- **Fix:** [the others' waits charge it](../relief-by-cost.md) like any machine. If its own link loses packets or is slow, and a member that it put out still reports, it has no excuse and goes at half the price. So does any member that loses 5% while nothing commits. A stall no longer forgives the leader.
- **What failed:** the plain rule left gaps of 5 to 6 s. Then one of 5.3 s remained, because a leader that had put everybody out had all the work, so that relieving it seemed to gain nothing.
- **Cost:** none measured.
- **What is left:** with steps of 0.5 s, ten of eleven trials had gaps of 0.9 to 2.8 s. The other had 5.1 s, which led to the rule on 5%. With that rule, on cores that were 86 to 98% busy, three had 2.6, 3.0 and 5.3 s.
  The leader names itself about 1 s after its first losses, but must write that to etcd over the same link, which takes 1 to 1.5 s more. The status may name others meanwhile.
- **Test:** `test_a_leader_whose_own_link_makes_it_put_out_sound_machines_goes_at_once` in tests/protocol/test_link_losses.py.
  What is left has no expected failure. The simulator counts no lost packets, and with the leader's link at 10 Mbit/s its longest gap was 0.5 to 0.7 s in six seeds.
