# `verify` passed changed curves, PDF files and TensorBoard events

- **Found by** a model tester, and left open by [the check of tables](verify-believes-tables.md).
- **Cause.** Their bytes follow Matplotlib's version, the fonts and the author's style, so they were not compared.
- **Fix.** report/drawings reads an SVG or PDF file into frames, lines, texts and bitmaps. The figure that the runs give is laid into those frames, so the layout does not matter.
  Each line, band and mark must lie within half a point of its like, each tick must stand at its value, and the texts and the legend's colours must be the same. Event files are written again and compared by bytes.
- **Not chosen.** Equal bytes under the same version of Matplotlib: a font fails a sound folder, and a forger edits the version. A hash in the file is only one more claim. A PDF library gives operators, not charts.
- **Tried on** the stored folders of 0.8.0, files of Matplotlib 3.9.0 and 3.11.2, its `classic` and seaborn styles, and 180 random charts from 10⁻⁹ to 10³⁰.
- **Guessed wrong.** That each entry of a legend follows its sample. In a legend wider than the page, Matplotlib leaves out the first samples.
- **Cost.** About 0.1 s for each file. Figures [no longer follow the author's style](style-fails-verify.md).
  A search's page holds the ranges of its panels.
- **Left.** It checks what a figure says, not every way to restyle it: the places of texts, widths and opacities are not compared. Of earlier releases' figures, only the heat maps' texts are.
- **Test.** tests/service/test_stored_drawings.py, and `test_verify_fails_a_changed_figure` in tests/lab/test_forged_search.py.
