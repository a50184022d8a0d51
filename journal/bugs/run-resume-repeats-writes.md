# run-resume-repeats-writes

- **Found by** a model tester of the leads from reading.
- **Showed:** An extended `run` had its optimizer append the lines of steps 1 to 5 to its log again. No stored result changed.
- **Cause, by reading:** A host rebuilds its state from the stored aggregates (`host/catching_up/restoring.py`) with the optimizer's process that also makes the steps, and so has no shadow folder.
- **Open.** No fix was built. It needs a second process for the optimizer in each host, as [a resumed simulation has](writes-are-repeated.md), on the path of every failover.
- **Test:** the find's script, as an expected failure.
