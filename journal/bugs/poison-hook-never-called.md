# poison-hook-never-called

- **Found by** a model tester, from a sentence of docs/reference/attacks.md.
- **Showed:** A plug-in that overrode only `poison` gave the model of a run with no attack, and 120 strikes. So did `craft` on a plain `Attack`, or a misspelt hook. A subclass of the backdoor had its `poison` bypassed, which the fix of the portion had brought.
- **Cause:** `poison` was called only if an undocumented `poisons()` said so, and a plug-in that touched no statement struck by its schedule.
- **Fix:** An override is noticed, unless the input has a hook whose helper it may be. Earlier releases' jobs keep `uncalled_poison`. A plug-in with methods and no hook is refused, and one with neither does not strike. The backdoor goes through `poison` again. No cost.
- **Test:** The last four tests of tests/plugins/test_plain_habits.py.

A stored subclass of the backdoor with its own default `portion` did not verify (backdoor-subclass-of-040-fails), so every attack plug-in of an earlier release keeps the backdoor's flaws.
