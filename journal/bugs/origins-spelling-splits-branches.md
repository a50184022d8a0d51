# A report split branches whose origins only spelt one spec in two ways

- **Found by** its developer, as a known issue.
- **Cause.** A branch knows its origin by a hash of the tables as written, and stored branches have that hash.
- **Fix.** It also stores that of the plainest spelling: no written default, 2.0 for a built-in's 2, and `data.path` without its folder. Reports go by that.
- **Cost.** The manifest has one more field, `trunk_meaning`. Branches of 0.6.0 lack it. One whose origin was not spelt plainly is joined only through a later branch of an origin spelt alike.
- **Test.** `test_so_may_one_of_a_branchs_origin` in tests/plugins/test_alike.py.
