# The default encoding drowned small gradients, and changed a ranking

- **Found by** a model tester of public bug reports. With one wide column the median lost 5 points under AdamW, and centered clipping 2.
- **Cause.** A piece has one scale, so the other columns' gradients lay below one step.
- **Fix.** A new run [chooses its encoding](../encoding.md) from trial gradients.
- **Tests.** tests/training/test_encoding.py.
