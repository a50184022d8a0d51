# inputs-defense-hoards-steps

- **Found by** a model tester of the core.
- **Showed:** with `defend(inputs)` a host took 15 to 19 bytes a parameter and worker. It now takes 4, as with the built-in mean.
- **Cause:** a host collects cycles only every 3 s, and two cycles held each step's inputs: a closure in `_Calls`, and the checks of `Operations`.
- **The same mistake:** every call of a plug-in was held by a closure that called itself, and by the offers made to it.
- **Fix:** none of those is a cycle any more. It costs nothing.
- **Test:** the first in tests/defenses/test_memory_held.py runs every rule and six kinds of plug-in with the collector off.
