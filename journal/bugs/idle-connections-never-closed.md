# idle-connections-never-closed

- **Found by:** a model tester of the guards.
- **Showed:** Connections that sent nothing used up the scheduler's open files.
- **Cause:** The server had no limit on their number, and its idle limit was an hour.
- **Fix:** `server/http/door.py` accepts them itself, since aiohttp sees a connection only after its handshake. It closes the
  oldest of 512 that have shown no token. Handshake, headers and body have time limits, and malformed HTTP logs no traceback.
- **Test:** tests/service/test_door.py.

The script that first showed it now gives no verdict: it connects until the node has 1,024 files open, and runs out of its own
first. `test_idle_handshakes_never_use_up_a_nodes_files_and_none_stays_open` does the same with 2,000 connections. Its successor stops at 3,000.
