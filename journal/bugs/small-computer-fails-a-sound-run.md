# With little memory and no folder to write in, `verify` exited as for a forged run

- **Found by** a model tester, in the replay that had just got its file.
- **Cause.** The folder was asked only for its free space.
- **Fix.** A file is tried there first, and any error gives exit code 3.
- **Test.** tests/lab/test_by_groups.py.
