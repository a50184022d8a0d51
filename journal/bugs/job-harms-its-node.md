# job-harms-its-node

- **Found by** the sandbox's author, as a known issue. The log of faults was found while fixing it.
- **Showed:** A job's plug-in could kill the node, lower its limits or priority, and change the mode of `keys/secret`. A line in its own `faults.jsonl` would have the node pause any process, or wipe the machine.
- **Cause:** The sandbox had rules only for files' contents and names, and the node believed that log.
- **Fix:** Landlock's scope for signals, a filter of the other calls, and a thread that changes labels for a job ([why](../outward-calls.md)). For a job the node strikes only its host and that one's descendants.
- **Cost:** A job's `chmod` or `utime` waits for the node. It has no extended attributes, and root gives up `CAP_SYS_NICE`.
- **Test:** tests/system/test_outward_calls.py, as root and as another user.
