# A compressed log that stayed open arrived empty

- **Found by** a model tester, in [the fix for plain logs](open-log-arrives-empty.md).
- **Cause.** Only the file beneath the compressor was flushed. The same held for a text wrapper made by hand, and for C's buffers.
- **Open.** Only the flush of C's streams stays. The rest of the attempt below [harmed sound files](flush-spoils-compressed-files.md), and was undone.
- **Attempt.** After a call that leaves a new binary file open, the collector's objects are searched for whatever writes to it. Those are flushed after each call, as are C's streams. A gzip, bzip2 or xz stream is ended each time, since it cannot be read without its end, and the next write begins another.
- **What failed.** Closing files as the process ends has no moment to do it in: plug-ins' processes are killed, also at a pause, and their forks share each file, so each would write its own end. A first fix let gzip flush before it ended the stream. On a real cluster, workers' forks then spoiled each other's streams, so a stream now goes out in one write.
- **Cost.** Each call's or flush's data is compressed alone, with 18 bytes or more around it, and at a default level. The fix sets attributes that Python's three classes do not document.
- **Also open.** A format with an index at its end, such as zip, Parquet or HDF5, is whole only once the plug-in closes it. It cannot go on after that, so the same fix does not fit.
- **Test.** tests/plugins/test_open_logs.py.
