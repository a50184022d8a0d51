# A token file's header was read as ids

- **Found by** a model tester of tasks and their numbers: half of llm.c's magic number set the vocabulary.
- **Cause.** A `.bin` file was mapped from its first byte.
- **Fix.** The headers of llm.c and NumPy are read. Zip, gzip, LitGPT and any header that counts the ids are refused. Stored runs keep the flaw `raw_token_files`.
- **A header without a count** is refused if it is padded with zeros as the ids are not, or if it alone would raise the vocabulary by a tenth and 256.
- **Not found:** one whose bytes are ordinary ids. The file is then byte for byte a sound one, and the harm is a few odd tokens in its first window.
- **Cost.** None.
- **Test.** tests/training/test_token_files.py.
