# optimizer-overflow-finishes

- **Found by** a model tester of the pages.
- **Showed:** With AdamW, `gaussian` with a sigma of 1e30 left the mean's curve flat from its first strike. The run was `finished`, and had the best cell of its table.
- **Cause:** The second moment was infinite, so every later update was 0 but for the weight decay. The model stayed finite, and only the model was asked whether it had overflowed.
- **Fix:** Each scoring also looks at the optimizer's slots, a plug-in's too, and sets the `overflows` that metrics had already. If the last has it, the run has `diverged`. `verify` looks again at the states that it replays.
  Stored runs lack the flag, so they verify as `finished`.
- **Not chosen:** Ending the run at that step needs a rule in the protocol. Clamping the moment changes bits. A note would have left the cell the best.
- **Cost:** A plug-in that keeps an infinity in a slot on purpose counts as diverged. A moment that is huge and finite slows training nearly as much, and is a result like any other.
- **Test:** tests/lab/test_true_endings.py.
