# returning-keeper-freezes-etcd

- **Found by** a model tester.
- **Showed:** A keeper that returned about 8 s after a power loss stopped all commits for 4.5 and 6.5 s. The second time, both sound keepers restarted their etcd. After a kill, which resets its connections, the longest gap was 0.6 s.
- **Likely cause:** `_join` in ledger/quorum/rejoin.py removes the old member. If the socket to that member is full, etcd's leader waits for its writer, and sends nothing meanwhile. After 5 s `_without_quorum` takes that for a lost quorum. A fixed wait before the removal would probably only move the window.
- **Fix:** None has been tried.
- **Test:** None. It takes minutes in network namespaces: drop all of a keeper's packets, kill it, and bring it back with a new network stack once `ss -tm` shows that the leader's socket to it is nearly full.
