# job-truncates-keys

- **Found by** a model that read the code against landlock(7).
- **Showed:** With the rights of Landlock's version 2, as on Debian 12, a job's `os.truncate` emptied a hidden `keys/secret`.
- **Cause:** Before Linux 6.2 Landlock governs neither `truncate` nor an `O_TRUNC` in an open that does not write.
- **Fix:** There a seccomp filter refuses both, and `openat2`, io_uring and other processors' calls, whose flags it cannot see (system/truncation.py).
- **Test:** tests/system/test_sandbox.py, under versions 1 and 2.
