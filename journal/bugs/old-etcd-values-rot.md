# old-etcd-values-rot

- **Found by** the fix of [etcd-rot-spreads](etcd-rot-spreads.md), which left it.
- **Showed:** A value that 0.4.0 wrote could be served rotten until the members were next compared, and for good with one keeper.
- **Cause:** It had no checksum until it was written again, which an ended job never is.
- **Fix:** At the first start the keepers write each such value again, as a majority of the members has it (`ledger/quorum/old_values.py`). Nodes read nothing before that. An epoch's key is left, since its version is the epoch and its value only names the leader.
- **Cost:** The first start after the upgrade reads and writes all of etcd once.
- **Test:** tests/ledger/test_rot.py, `test_a_rotten_value_of_an_earlier_release_is_never_served` and the next.

The expected failure wrote a bare value under a running keeper of this release, which no upgrade does. It now has the upgrade's start in between. For rot on a sole keeper before that start, see [old-value-rots-on-a-sole-keeper](old-value-rots-on-a-sole-keeper.md).
