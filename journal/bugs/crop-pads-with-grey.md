# `crop` padded centred images with grey

- **Found by** a model tester of public bug reports, on images from -1 to 1.
- **Cause.** A stored 0 was taken for black.
- **Fix.** With negative values, black is the darkest one: of all channels if it is a usual one such as -1, or else of each. Stored runs keep the flaw `zero_as_black`, which at first missed `mnist` with a `.npz` file.
- **Limit.** If no training pixel is black, the border is only as dark as the darkest.
- **Cost.** None.
- **Test.** tests/training/test_pictures.py.
