# sliced-krum-fails-run

- **Found by** a model tester of the steps and kernels.
- **Showed:** `krum` with `scope = "slice"` and 260 workers failed at step 1, since a host and a referee got different results.
- **Cause:** Krum read the winner alone if all slices at hand had one winner, as an owner's one slice always has. Otherwise it summed all inputs, which rounds the winner if they are over 256.
- **The same mistake:** `multi_krum` with `keep = 1`, and the tries of a tuned attack, which go through the defense as slices. The geometric median stopped once all slices at hand
  had settled. A settled slice can move again as the smoothing narrows, so beside an unsettled one it ended elsewhere. That showed with `tolerance = 0.8`, and in none of 1,094 random cases with 0.3 or less.
- **Fix:** each slice gets what it would alone: its winner unrounded, and its median as it first settled. Stored runs keep their bits by the flaw `slices_at_hand`.
- **Cost:** sliced Krum makes one small sum for each slice. Some specs give other last bits than in 0.6.0.
- **Test:** tests/defenses/test_slices_at_hand.py, for every rule and stage that has slices, and a job of 257 workers in tests/service/test_jobs_apart.py.
- **Also searched:** 440 random specs of 5 to 263 workers, with rules, stages, scopes, precisions and attacks of the input. One to five hosts on threads, and the owners of all slices,
  got the crafted vectors and the states of one process in each.
- **Not taken:** to drop the short cut. That changes stored bits too, and rounds the winner for nothing.
