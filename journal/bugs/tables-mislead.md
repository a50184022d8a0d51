# Tables marked a wrecked model best, and a lead of one example

- **Found by** model testers. `rlr` at 28% accuracy had the best lifespan, and `norm_clip` was bold at 88.4% against 88.3%. A worst case said "2 never struck" beside an attack that had struck, and 62.3 had the colour of 10.0.
- **Cause.** Wrecks were counted only for the backdoor's rate. Equal differences have a spread of 0, which passes any t-test. A worst case summed its column's notes. Half of the colour scale went by rank.
- **Fix.** Wrecks are marked wherever the figure does not show them. Each counted measure has a grain (report/grains.py), which bounds the spread and the lead from below. Notes name their attack or defense. Colours go by value. A curve that leaves its chart is cut at a height that browsers can draw. A stall that a cancel ends lasts until then. An audit that seemed to take longer than any step was measured rightly, since hosts run ahead, and the page now says so.
- **Rejected.** No test at a spread of 0: a backdoor's 0% against 100% on every seed would have no best.
- **Cost.** Close cells beside a collapsed one now look alike.
- **Test.** tests/service/test_best_cells.py.
