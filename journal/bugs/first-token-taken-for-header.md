# A text's first token was taken for a header

- **Found by** a model tester of [token-header-read-as-ids](token-header-read-as-ids.md), with Llama 3's begin-of-text.
- **Cause.** One id far above the others was enough.
- **Fix.** It takes two different ones, and ids of at most 16 bits.
- **Cost.** A header with only one such value is missed.
- **Test.** `test_a_first_id_far_above_the_others_is_no_header` in tests/training/test_token_files.py.
