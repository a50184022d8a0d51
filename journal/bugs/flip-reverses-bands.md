# `flip` reversed the bands of multispectral images

- **Found by** a model tester of public bug reports: 54% in place of 100%.
- **Cause.** Only 1, 3 or 4 channels last were turned. Any other shape counted as channels first.
- **Fix.** Square images with fewer channels than rows are turned too. Where the shape does not tell, `augment` needs `data.channels`. Stored runs keep the flaw `guessed_channels`.
- **Cost.** A model plug-in that turns such images itself needs `channels = "first"`. A note says that they were turned.
- **Test.** tests/training/test_pictures.py.
