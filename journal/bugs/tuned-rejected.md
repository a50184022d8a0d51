# A tuned attack was rejected by the defense that it was tuned for

- **Found by** a model tester of a researcher's numbers. On 604 parameters Krum chose the attack in 47% of the steps.
- **Cause.** The search found the very edge in float32, and the vector was then rounded to 8 bits. Centring and stretching the sample also
  turned exact zeros into noise, and SignGuard counts zeros.
- **The same on long vectors.** With coordinates of uneven scale, the estimate from 1,024 of them passed its 4% margin: against Bulyan in 3 of 6
  steps, and against Multi-Krum in all 6 where the 8-bit error was most of the spread.
- **Fix.** Tries are rounded with the seed that the vector will have, and a short vector keeps its bits. An estimate is tried on the whole vectors, and
  shortened until that does less harm. Earlier runs keep the flaw `unrounded_tries`.
- **Cost.** On long vectors, two to eight more runs of the defense in each step and a copy of the inputs. Weighted means pay nothing.
- **Tests.** tests/attacks/test_aim.py (`test_a_tuned_attack_is_not_rejected_for_its_rounding_or_its_estimate`).
- **Left.** Damage is jagged under SignGuard and CAF. Against a search of 200 values on the real inputs, in 12 steps for each size, SignGuard's was at least 0.79
  on 604 coordinates. On 20,000 it was at least 0.93 but for one step of 0.03, and CAF's 0.44 to 1. [That is mended](tuned-misses-narrow-peaks.md).
