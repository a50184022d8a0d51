# saved-helper-is-frozen-unused

- **Found by** a model tester of the leads from reading.
- **Showed:** A helper that was saved while a run started was stored, though its earlier text had made the first weights. The run verified.
- **Cause:** Modules and read files are used where they lie while the bundle is built, and are copied afterwards. Only one gradient was compared with the copies.
- **Fix:** After copying, the run is refused if a module, or a file that the trial read, is no longer as it was at the start. Sizes, inodes and times of change are compared with their own earlier values, so a file server's clock does not matter. A named log that nobody reads may still grow.
- **Cost:** One more `stat` for each file beside a plug-in.
- **Test:** tests/plugins/test_saved_meanwhile.py, and the find's script.
