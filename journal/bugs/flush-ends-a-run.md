# Flushing a plug-in's logs ended runs whose plug-in had passed over an error

- **Found by** a model tester, in the fix for logs that arrived empty. A closed pipe and a full disk under `logging` each ended a run that 0.8.0 finishes.
- **Cause.** The flush after each call excused only a closed file.
- **Fix.** It excuses the system's errors too. What was not written stays in the buffer for the next try.
- **Test.** tests/plugins/test_open_logs.py.
