# `augment` left a regression's targets, with no note

- **Found by** a model tester of what researchers use: an r2 of 0 for a target that is a place.
- **Cause.** Regressions were exempt from the refusal for labels that have a place.
- **Fix.** The data is asked. 500 images are moved, and each is compared with its nearest other example. If most look as ordinary as before, but that neighbour now has
  another target, the spec is refused. An age passes, and so does a place in images that all face one way. Earlier runs have the flaw `loose_labels`.
- **Rejected.** A note alone, as at first. Refusing every regression, which would end the ordinary use. Moving the targets, whose meaning is not known.
- **Left.** A place that nearest neighbours do not show, such as that of a small thing in a busy picture, and a crop's shift, which is small beside the target's spread. Those get the note.
- **Cost.** Up to three products of 500 × 500 rows in the check.
- **Test.** tests/training/test_pictures.py.
