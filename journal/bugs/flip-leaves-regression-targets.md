# `augment` left a regression's targets, with no note

- **Found by** a model tester of what researchers use: an r2 of 0 for a target that is a place.
- **Cause.** Regressions were exempt from the refusal for labels that have a place.
- **Fix.** A note, and no more, since the right value is not known: an age must stay, and a coordinate must move.
- **Rejected.** A refusal, which would end the ordinary use.
- **Cost.** None.
- **Test.** tests/training/test_pictures.py.
