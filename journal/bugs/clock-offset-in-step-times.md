# clock-offset-in-step-times

- **Found by** a model tester of the operator's tools.
- **Showed:** with one machine's date 10 minutes off, a change of leader gave `step_s` of -599 and 601, and a wrong speed. `verify` passed.
- **Cause:** each leader stamped commits with its own date, and results subtract the stamps.
- **Fix:** a run has [one clock](../../src/turncoat/ledger/run_clock.py). A leader counts on its steady clock, and notes in etcd how that stands to each keeper's
  date. Its successor asks the keepers. Stamps are stored and read as before, so stored runs verify, and keep their old numbers.
- **Rejected:** passing the time between hosts, since a spare or a power loss leaves no host that knew it. Dropping the `step_s` at a change of leader would hide the very gaps that it is to show.
- **Cost:** one etcd key for each run, and one small call to each keeper every 10 s. A new leader's first commit may wait until 0.1 s after its election for a silent keeper.
- **Dates that are set** during a change of leader, or in the 10 s before, at first still made that gap wrong. Each keeper's process now also gives a steady clock, which overrules the dates.
- **Limit:** if no keeper's process outlives the gap, only dates are left. After a power loss no other clock has run. The gap is never negative.
- **Test:** tests/ledger/test_run_clock.py.
