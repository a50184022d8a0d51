# A tuned shift cancelled another table's

- **Found by** a model tester: beside `alie` with z = 1.5, tuned `alie` moved `trimmed_mean` by 0.395, where z = 1.5 in its place gave 0.668.
- **Cause.** The rows that stood in for the other table were symmetric about the mean. Both signs tied, and noise chose the opposing one in half the steps.
- **Fix.** Tables that try the defense craft last, and their tries hold what the others will send, to the bit: also with `jitter` and for `fang_trim`,
  and nothing for a malformed vector (`lab/company.py`). Of several tables with the same built-in search, the first aims for all. The script now gives 0.668.
  This is part of mending `unseen_attackers`, so stored runs keep their order and their bits.
- **Cost.** A copy of the inputs, mostly in place of the one for stand-ins. The estimates of memory count it. The hosts repeat each other table's `jitter`.
- **Test.** `tests/attacks/test_company.py`.
- **Tried.** Crafting in order alone left two tuned tables at 0.48 against `multi_krum`. Aiming for both gives 0.58, and one table of all twelve 0.57.
- **Different searches.** The earlier table aimed at stand-ins for the later. Each tuned table now aims once more, knowing all other vectors, which doubles its cost.
  Stored runs keep the flaw `single_aim`. This is the harm of tuned `alie` before another table, with 4 + 4 attackers of 20, as a mean of five steps:

  | Defense | With tuned `ipm`: before, now, best fixed z | With `fang_krum` |
  | --- | --- | --- |
  | `trimmed_mean` | 117, 131, 131 | 87, 86, 93 |
  | `median` | 113, 125, 124 | 84, 84, 96 |
  | `multi_krum` | 121, 128, 124 | 98, 111, 103 |
  | `caf` | 66, 78, 76 | 38, 70, 50 |
  | `krum` | 192, 193, 227 | 146, 153, 199 |

- **Failed.** Letting `fang_krum` aim again too closed its gap for `trimmed_mean` and `median`, but gave 116 against Krum and 48 against CAF. It seeks to be chosen, and not to do most harm.
- **Left.** Aiming in turns finds a local peak. A joint search would repeat one search for each of the other's 60 tries. Stand-ins remain for a plug-in that declines or
  has its own `write_input`, and for resting members whose drafts are awaited: those inputs do not exist until the vectors are out.
