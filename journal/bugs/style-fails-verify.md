# `verify` failed figures that were drawn in the author's style

- **Found by** a model tester, in [the check of drawings](verify-believes-drawings.md). Seaborn's styles also hid the timeline's convictions.
- **Cause.** Only a few of Matplotlib's settings were pinned.
- **Fix.** Figures begin from all of its defaults, and take only the list of fonts from the author.
- **Cost.** Earlier releases did not record the style, which can move or hide any mark. So of their figures only the heat maps' texts are compared, as they did themselves, and `verify` says so.
- **Test.** tests/service/test_stored_drawings.py.
