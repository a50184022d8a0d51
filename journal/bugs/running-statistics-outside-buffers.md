# running-statistics-outside-buffers

- **Found by** a model tester, with a textbook's BatchNorm.
- **Showed:** It was accepted and scored with mean 0 and variance 1: 41.7% where its statistics give 77.3%.
- **Cause:** The check compared only parameters and buffers, and the gradient repeated itself.
- **Fix:** A model is refused if a training pass changes what it answers in evaluation mode, and the attributes that changed are named. It costs three forward passes in the check.
- **Test:** `test_running_statistics_in_a_plain_attribute_are_refused_by_name`.

The first version refused `nn.TransformerEncoder` (transformer-encoder-refused): it compared an answer under a torch function mode, which turns fused attention off,
with one outside it. `test_fused_attention_is_not_taken_for_running_statistics` holds that.
