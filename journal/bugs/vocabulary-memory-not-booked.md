# vocabulary-memory-not-booked

- **Found by** a model tester of tasks and their numbers.
- **Showed:** A cluster of 4 GiB took a language model that used 8.
- **Cause:** Activations were booked as a quarter of the rest, which follows the parameters alone.
- **Fix:** The check of a submission adds up what the model's layers return for a few examples, with two more copies of the largest for the backward pass. Each drawn worker is booked that, since all compute at once.
- **Cost:** Such jobs book more, and some are refused that ran before by luck. A model of 20M to 500M parameters is now built once in the check. Larger ones, the built-in MLP, and the check before a local `run` still count no activations.
- **Test:** tests/service/test_demand.py, `test_a_language_models_logits_are_booked_for_each_worker`.
