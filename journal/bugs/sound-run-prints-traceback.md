# sound-run-prints-traceback

- **Found by** a model tester of researchers' models on a GPU.
- **Showed:** A sound simulation on a device often ended with a traceback.
- **Cause:** It came with [every-score-starts-a-device](every-score-starts-a-device.md). The supervisor read /proc to see pauses. A thread of the scorer answers its calls to files, and dies a moment before it.
- **Fix:** It asks `waitid` instead.
- **Cost:** A device process that a debugger holds no longer counts as paused.
- **Test:** tests/device/test_supervisor.py.
