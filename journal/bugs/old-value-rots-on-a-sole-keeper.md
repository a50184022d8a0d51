# old-value-rots-on-a-sole-keeper

- **Found by** the fix of [old-etcd-values-rot](old-etcd-values-rot.md), which held that nothing is left to compare with. That was wrong: etcd's log has checksums, and holds every recent write.
- **Showed:** A value of 0.4.0 that rotted on a sole keeper before the upgrade got a checksum, and was served for good.
- **Fix:** Before it gives a value a checksum, a sole keeper looks for it in the log (`ledger/quorum/logged_values.py`). If the log must have it and does not, the keeper serves nothing and names the key.
  The log is whole until etcd has written 64 MB, so every value of a run's folder or of a young cluster is checked. Later, only those whose revision proves that they are recent.
- **Not possible:** For an older value the database has the only bytes that must exist. A flipped digit of a job's accuracy or date leaves a disk that a sound history could have left too, so no reader can tell them apart.
  Steps and results are not among those: their files are named by their hashes.
- **Rejected:** Putting the logged value back. The log does not say which transactions succeeded, so that would be a guess.
- **Cost:** That first start reads the whole log.
- **Test:** `test_the_only_keepers_log_shows_a_value_that_was_rotten_before_the_upgrade` in tests/ledger/test_rot.py. The next, without a log, is expected to fail.
