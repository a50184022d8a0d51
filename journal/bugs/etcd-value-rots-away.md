# etcd-value-rots-away

- **Found by** a test that flips random bits in a stopped database, which failed once under load, as the file's layout differs from run to run.
- **Showed:** A database passed its check with one value empty. Of all single flips in the heads and first entries of 60 leaves, 70 gave another value, and
  each an empty one.
- **Cause:** A changed tag or length just before a value drops it whole, checksum and all. What is left passed for a value of 0.4.0, which has none.
- **Fix:** Once all old values have checksums, an empty one without it is damage, and that disk counts as empty.
- **Test:** `test_a_value_that_rot_has_emptied_does_not_pass_for_one_of_an_earlier_release`, in tests/ledger/test_rot.py.
- **Cost:** None. If this happens under a running member, it serves the empty value until the members are next compared, about a minute later.

Taking every value without a checksum for damage was rejected: one write by a node of 0.4.0, or by hand, would condemn all disks at once.
