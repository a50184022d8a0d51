# `flip` was refused if each subject had many frames

- **Found by** a model tester. No mirror changed the target.
- **Cause.** An image's nearest neighbour was of its own subject, and its mirror's was a stranger somewhat further away.
- **Fix.** The mirror's pair is held against an unmoved pair that is at least as far apart.
- **Cost.** One more search among 500 coarse images.
- **Test.** `test_frames_of_one_subject_are_no_sign_that_a_target_is_a_place` in tests/training/test_pictures.py.
