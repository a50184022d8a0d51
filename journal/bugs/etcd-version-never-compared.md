# etcd-version-never-compared

**Found by:** a model tester who read the code against etcd's source and changelogs.

**How it would show.** A keeper with an older etcd than the others removed its member and wiped its folder, and only then did etcd refuse
it. A run made under 3.5 failed to start under 3.4 after its log had been rewritten. Three accepted ranges of releases crash on paths that
keepers take: 3.4.0 to 3.4.13 (etcd's 12288), 3.6.0 to 3.6.3 (20387) and 3.7.0 to 3.7.3 (22804).

**Cause.** The program's version was held only against a fixed range.

**Fix.** It is held against the cluster version in the database before anything starts, and against `/version` of the running members
before a rejoin. It must be that minor version or the next, as etcd's upgrade policy says. The three ranges are refused.

Four other faults in the changelogs refuse no release, because keepers avoid them. A forced new cluster may drop an applied change of
members (20339), but the whole log is committed first. It may keep a learner (20896), which the next rejoin removes. It breaks a member whose
database is ahead of its log (22646), which now counts as empty. And an update promotes a learner (21737), but only voters are moved.

**Test.** tests/ledger/test_versions.py. It runs 3.4.23 under other numbers. No real 3.5, 3.6 or 3.7 was tried.
