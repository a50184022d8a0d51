# The channels of a series shared one deviation

- **Found by** a model tester of public bug reports: 53% in place of 99%.
- **Cause.** Only arrays of two or four axes were standardised by channel.
- **Fix.** The ranges decide: an axis along which they differ over fourfold holds channels. That also finds channels that come last, and those of volumes.
- **Rejected.** Always axis 1, or the shorter one, which would scale the rows of grey pictures apart. Deviations in place of ranges: a picture's border is
  nearly constant, but its rare pixels span the whole range.
- **Test.** tests/training/test_data.py.
