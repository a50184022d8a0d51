# A change of keepers left etcd running only where nobody asked it

- **Found by** a model tester, on the rebuilt change of keepers and before its release.
- **Showed.** All machines lost power as five keepers became three. Two of the three removed their members to rejoin, and the third was killed. The cluster stayed down, also after a restart of all.
- **Cause.** The two that were leaving had a quorum, but clients of etcd asked only the keepers that count.
- **Fix.** They also ask those that are joining or leaving, after the others.
- **Cost.** None outside a change. No format changes.
- **What failed.** The seeded model had the same rule as the product, written out again, and deals only one fault. It now uses the product's list.
- **Tests.** tests/service/test_keeper_phases.py has the three rejoin through the two. test_new_keepers.py checks whom a client asks.
