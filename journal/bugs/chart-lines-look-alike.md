# chart-lines-look-alike

- **Found by** a model tester of the pages.
- **Showed:** Nine of a chart's twelve lines were the same black.
- **Cause:** Only three lines had a colour.
- **Fix:** Six colours, solid and dashed. The keys are drawn by the same code as the lines.
- **Cost:** None.
- **Test:** tests/service/test_page_texts.py.
