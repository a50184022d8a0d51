# branch-new-send-gets-old-step

- **Found by** a model tester of experiment identity.
- **Showed:** A new `send` never saw step 1, so the branch learnt nothing.
- **Cause:** It was given the step by which batches are drawn.
- **Fix:** `Origin.sends_from` says when it began. Batches and noise go on as before.
- **Cost:** One more field in `Origin` and in task.json.
- **Test:** tests/lab/test_fresh_parts.py.
