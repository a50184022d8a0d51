# A series that ended in two small channels was taken for a picture

- **Found by** a model tester of [letterboxed-images-taken-for-series](letterboxed-images-taken-for-series.md): it scored at chance.
- **Cause.** Two dark rows at one edge counted as a bar.
- **Fix.** There must be two bars of one width.
- **Cost.** Grey pictures with one bar and values beyond 0 to 1 pass for series, with a note. They need `data.channels`.
- **Test.** `test_grey_floats_are_pictures_only_between_two_bars` in tests/training/test_pictures.py.
