# page-says-one-machine-ran-all

- **Found by** a model tester of the pages.
- **Showed:** A stalled job on three machines said "Machine 0 ran all workers".
- **Cause:** The means were logged only when the steps had grown, and the page took the machines that had reported for all.
- **Fix:** They are also logged when another machine reports. Until then the page says that only one has.
- **Cost:** None.
- **Test:** tests/service/test_page_texts.py.
