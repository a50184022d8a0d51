# A report split cropped runs from their likes of 0.6.0

- **Found by** a model tester. Both had one model hash.
- **Cause.** `zero_as_black` and `redealt_clients` had no sign in bundle/mended.py.
- **Fix.** The first bears only if the border is not what a stored 0 becomes, and the second only with a client for each worker.
- **Cost.** None. Five other flaws since 0.6.0 are still judged by the spec alone.
- **Test.** The last two of tests/plugins/test_alike.py.
