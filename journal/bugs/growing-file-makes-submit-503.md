# growing-file-makes-submit-503

- **Found by** a model tester of the shared cluster.
- **Showed:** After a minute, `submit` reported an I/O error of every node.
- **Cause:** A file was hashed and then read again, and nodes took the mismatch for rot.
- **Fix:** It is read once. A node refuses bytes that do not fit their hash as the submission's fault.
- **Cost:** The node hashes them once more.
- **Test:** `test_bytes_that_do_not_fit_their_hash_are_the_submissions_fault` in tests/service/test_checks_on_nodes.py.
