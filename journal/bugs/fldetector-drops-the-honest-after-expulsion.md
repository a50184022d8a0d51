# fldetector-drops-the-honest-after-expulsion

- **Found by** a model tester.
- **Showed:** After audits had expelled a quarter of the workers, or one machine had paused, FLDetector dropped all the others for good.
- **Cause:** A score is a share of a step's errors, and so depends on who else is there. The absent kept shares of earlier steps, which formed the lower cluster.
- **Fix:** All scores cover the same steps. A worker who could not be predicted in one counts with its median share. Only those present are clustered, and the absent join the nearer cluster. The flaw is `stale_shares`.
  On a quadratic loss with 40 honest workers, 3 of 40 runs drop somebody by chance with nobody absent. Under six patterns of absence it is 1 to 6. If the honest differ in their noise, it is 2 with nobody absent and 1 or 2 with, but 8 if a quarter is away in every step.
- **Not chosen:** Clustering only those present leaves a worker who returns with its old shares. Scaling shares by the number present misses that they also rise when noisy attackers go. Judging only workers with a whole window lets an attacker hide by missing one step in ten.
  Dropping the absent only from the higher cluster's least score on let go an attacker who missed just the deciding step.
- **Cost:** The paper has no absences, so this is our reading. The state has one more list.
- **Test:** tests/defenses/test_coming_and_going.py, which also holds FoolsGold and centered clipping against plain NumPy under the same absences. Those were right.
