# checker-excuses-breaches

- **Found by** a model reviewer of the journal.
- **Showed:** checks/promises passed 59 s of failing replays, and a job with 35 of 54 returns over 10 s.
- **Cause:** Each fault in a gap began its grace anew. Gaps began at step 1, and an ended job had no last one. Each copy of a worker's log was read alone, and one entry was enough. A silent node never hid a stall. Returns were only printed.
- **Fix:** A rule for each, as checks/promises/README.md lists them.
- **Left:** The driver still says which faults are disabling, and the distances are the cluster's own, which `verify` recomputes. A logged rejoin is believed. Nothing checks the attackers' share of a draw. A fault on any machine excuses a silent node.
- **A second reader** found the first version laxer in one case: a worker's pause lengthened the grace of a power loss. That record is now planted too.
- **Cost:** A driver that deals a second disabling fault before any commit can now get a breach for a sound recovery.
- **Test:** A planted breach for each rule in tests/promises/test_rules.py.
