# test-limit-counts-others-descriptors

- **Found by** a developer, once, on a busy computer.
- **Showed:** The case `own limits` of tests/system/test_outward_calls.py failed.
- **Cause:** The test was wrong. Its job lowered its limit of open files to 98, and then asked its node again. A request carries two descriptors, and Linux refuses to send any while the *user* has more of them lying in sockets than the sender's limit (`ETOOMANYREFS` in unix(7)). So the test failed whenever other processes of that user had 99 under way. That would also explain the one refusal in [job-cannot-limit-itself](job-cannot-limit-itself.md).
- **Fix:** The job lowers its limit by only one or two.
- **Cost:** None. A real job that sets so low a limit on so busy a computer gets `EPERM` from `chmod` and `prlimit`.
- **Test:** That case, beside a process that leaves 120 descriptors in a socket. It failed before, and passes now.
- **Not proven:** The first failure's output was not kept, so it may have had another cause.
