# top-level-draws-ignore-seed

- **Found by** a model tester who followed the manual as a researcher would.
- **Showed:** A mask that a worker's step drew at the top of its file was the same for every seed.
- **Cause:** That file and a loss's were loaded under a fixed seed.
- **Fix:** They are loaded under one that follows from the model's. A refusal of any draw there would also hit a loss that builds a layer and then loads its weights.
- **Cost:** The flaw `unseeded_top_levels`. A metric keeps its fixed seed, so that all seeds are measured alike.
- **Test:** tests/plugins/test_stray_state.py.
