# The flush after each call spoiled compressed files

- **Found by** a model tester, in [the attempt to keep open compressed logs whole](compressed-log-arrives-empty.md).
- **Showed.** A gzip file that a thread was saving ended the run with `zlib.error`. A closed tar.gz gave one member of ten to a reader of streams. A buffer before a gzip log lost its last call.
- **Cause.** Each call's end swapped the file's compressor and ended its stream, whoever was inside it and whatever would read it.
- **Fix.** That is undone. Compressors are left alone, as in 0.8.0.
- **Not chosen.** gzip's own `flush` takes no lock either, and leaves a stream without an end, which `gzip.open` refuses. Ending streams only in append mode would still change files that are closed properly.
- **Cost.** A compressed log that is never closed is empty or cut again, with or without a buffer. So is a text wrapper made by hand, since it may lead to a compressor.
- **Test.** tests/plugins/test_open_logs.py.
