# A token file's header was read as ids

- **Found by** a model tester of tasks and their numbers: half of llm.c's magic number set the vocabulary.
- **Cause.** A `.bin` file was mapped from its first byte.
- **Fix.** The headers of llm.c and NumPy are read. Zip, gzip, LitGPT and any header that counts the ids are refused. Stored runs keep the flaw `raw_token_files`.
- **Not found:** an unknown header with no count in its first 32 bytes.
- **Cost.** None.
- **Test.** tests/training/test_token_files.py.
