# search-ignores-wide-gaps

- **Found by** the project's own study.
- **Showed:** A search missed the narrow peak of ALIE against Multi-Krum, and put the breakdown at 30% for 20%.
- **Cause:** After its grid it only closed in on the best point, to a ten-thousandth of the range if it had the runs.
- **Fix:** It halves its stride three times, and then tries the widest gaps of all tables. If one of those is the worst so far, it closes in there. Of 200 made-up ramps that end in a cliff, beside a broad lower hill, it meets this share:

  | Runs | Width 2% | 5% | 10% |
  | --- | --- | --- | --- |
  | 12 | 26% (was 25%) | 50% (48%) | 81% (77%) |
  | 24 | 47% (35%) | 87% (74%) | 100% (100%) |
  | 48 | 83% (60%) | 100% (100%) | 100% (100%) |

- **Not chosen:** No full fix exists. Whatever n points a search tries, they leave a gap of about 1/n of the range, and a peak within it changes none of their results.
  Nor can `"tuned"` be made at least as harmful as each fixed value: that is known only at a run's end, so it would take a whole run for each value in each step. `search` over fixed values is that comparison.
- **Cost:** An earlier search that is given again tries other late points.
- **Test:** tests/lab/test_search.py.
