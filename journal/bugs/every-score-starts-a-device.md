# every-score-starts-a-device

- **Found by** a model tester of researchers' models on a GPU.
- **Showed:** Each score of a model plug-in on a device imported PyTorch anew.
- **Cause:** A plug-in is scored in a fork, which was the first to ask for the device. So its supervisor ended with it.
- **Fix:** The scorer keeps the supervisor. Each score still gets a new device process from it, since a model may cache what follows from its weights.
- **Cost:** Each score still builds the model, and on a GPU opens it. No GPU was tried.
- **Test:** tests/device/test_served.py, `test_a_plugins_scores_share_a_supervisor_and_no_device_process`.
