# A device kept TF32 if a plug-in or the environment asked for it

- **Found by** a model tester of researchers' models on a GPU.
- **Cause.** Only cuDNN's old switch was reset.
- **Fix.** Products, convolutions and RNNs are set to full precision once the model is built. Stored runs keep the flaw `asked_tf32`. The switches were read with `cpu-process`, and no GPU's products were measured.
- **Cost.** Such a model is as slow as any other in float32.
- **Test.** `test_a_device_computes_in_float32_whatever_a_models_file_asks_for` in tests/training/test_own_losses.py.
