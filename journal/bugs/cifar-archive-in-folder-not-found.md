# CIFAR's archive was not found in a folder

- **Found by** a model tester of tasks and their numbers.
- **Cause.** An archive was opened only if `path` named it.
- **Fix.** A folder that lacks unpacked batches is searched for archives, those named for CIFAR first.
- **Cost.** None.
- **Test.** tests/training/test_pictures.py.
