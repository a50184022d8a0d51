# crash-while-opening-a-closed-copy

- **Found by** a test that crashes a thinning at each of its calls.
- **Showed:** `verify` said that `.label.PID.partial` does not belong in a sound copy.
- **Cause:** A closed copy is opened by replacing its label. A crash before the rename left the new label's scratch file beside one that still said that no byte is stray.
- **Fix:** That one file is allowed in a closed copy. The next start removes it.
- **Cost:** None.
- **Test:** tests/ledger/test_window.py.
