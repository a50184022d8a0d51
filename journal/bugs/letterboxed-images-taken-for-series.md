# Images with dark bars were standardised row by row

- **Found by** a model tester of tasks and their numbers: the bars' noise became as strong as the picture.
- **Cause.** The ranges of the values chose the channels' axis, even where the shape had colours.
- **Fix.** Colours, bytes, values from 0 to 1 or `data.channels` rule out a series. Stored runs keep the flaw `guessed_channels`.
- **Grey pictures of other floats** are known by the bars themselves: the narrow rows are dark and at the edges, and all others have most of the range.
- **Cost.** A series of bytes, or from 0 to 1, with 8 or more channels now has one scale.
- **Test.** tests/training/test_pictures.py.
