# crowded-cores-feed-elections

- **Found by** the check with bad disks, once it had its 4 cores back.
- **Showed:** 512 workers committed nothing for 247 s after a power loss of all machines, with 48 elections.
- **Cause:** hosts' threads spun on the GIL, so hosts stood still and were put out. Their workers' replays added more threads.
- **Fix:** a host that keeps standing still stops spinning, and if most do, all get more time. See [crowded-cores](../crowded-cores.md).
- **Cost:** on such cores a paused host is put out about 2.5 s later.
- **Test:** tests/simulation/test_crowded_cores.py. The simulator has no GIL, so only the real check shows that part.
- **Wrong guesses:** that longer limits would be enough, and that each election threw the replays away.
