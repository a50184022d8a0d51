# A square series with one more axis was scaled as an image

- **Found by** reading the project's own records.
- **Showed:** floats of shape (1, 12, 12) got one scale, so a channel 1,000 times as wide drowned the others, with no error.
- **Fix.** `data.kind` is asked for if a row or column has under a quarter of the deviation of all values. Otherwise every reading gives about the same. Stored runs and waiting jobs keep the flaw `any_squares`.
- **Wrong guess.** Asking for every square of floats would refuse MNIST as people save it, and so would the deviations alone, for its dark border. Pixels that were bytes have at most 256 values, and are spared.
- **Test.** tests/training/test_pictures.py.
