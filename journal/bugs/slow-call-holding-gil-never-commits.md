# slow-call-holding-gil-never-commits

- **Found by** a model tester of the operator's tools.
- **Showed:** A defense that spent 10 s in a native call with the GIL committed nothing in 150 s on four machines, through over 20 leaders. Nothing is lost.
- **Cause:** Plug-ins run on a thread of the host, whose heartbeats need the GIL. The others drop the silent machines and seal again, and the next ones freeze.
- **Fix:** **None; not attempted.** Heartbeats from native code would hide a host that is really frozen, which [nothing else notices](hang-holding-gil-never-ends.md). A process of its own for the defense would mend both, and is a redesign of the host.
- **Test:** `test_a_defense_that_holds_the_gil_for_seconds_goes_on`, an expected failure.
