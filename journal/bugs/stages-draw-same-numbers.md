# stages-draw-same-numbers

- **Found by** a model tester who followed the manual as a researcher would.
- **Showed:** Two stages that each dropped values at random, and kept the mean, together gave a third of it.
- **Cause:** The seed followed from the function's name and the step, and every stage's function is named `stage`.
- **Fix:** It also follows from how many plug-ins come before. The first keeps its numbers.
- **Cost:** The flaw `alike_stages`.
- **Test:** tests/plugins/test_stray_state.py.
