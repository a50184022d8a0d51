# host-rejoins-on-full-disk

- **Found by** a model tester of [typed failures](../typed-failures.md).
- **Showed:** A host whose disk was full joined its job and left it again and again.
- **Cause:** Its disk was tried only after a crash, and an error that may pass no longer counted as one.
- **Fix:** It is tried after either.
- **Cost:** None.
- **Test:** The last of tests/host/test_crash_loop.py.
