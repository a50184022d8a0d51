# A plug-in model's first dispute stalled the run

- **Found by** a model tester of the steps.
- **Showed:** One step took 44 s with a small model on busy cores.
- **Cause:** A dispute waited for at least 512 repeats of its gradient, however long they took.
- **A failed attempt:** A dispute waited for 1 s of them, and the rest trailed on an idle referee, with only the run's last step waiting. With gradients of 50 ms that step took 1.7 s.
  But [a restart dropped them](restart-drops-trailing-repeats.md), which weakened the check.
- **Mostly fixed** by [counting the repeaters' work](../repeats-paid-ahead.md).
- **Open** for a dispute before that is done: the 512 hold their step again. Only those beyond them trail, which cuts a quick model's wait from 5 s to 1. A whole fix needs the debt in the ledger,
  and a new host that rebuilds the disputed step's model and parent.
- **Cost:** One more model and one more input stay in memory while repeats trail.
- **Test:** The last test of tests/host/test_repeats.py is the expected failure.
- **Not chosen:** Fewer repeats would be a weaker check. Repeats before any dispute would cost every run, and not be of the disputed batch.
- **A wrong guess:** that a sliced defense's repeats could trail too. A slice rests on the step's matrix of pieces, whose rows a new seal may write again. Those repeats still hold their step, for the time of 512 slices.
