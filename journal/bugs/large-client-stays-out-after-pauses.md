# Under local epochs, a large client that had missed two deadlines stayed out for 64 steps

- **Found by** a model tester, who paused it twice.
- **Cause.** A worker who is not awaited is admitted if it is on time. But the step closed as soon as the awaited were in, and they had less work.
- **Fix.** Its host counts it as awaited for 2.5 times what its own last input took. A liar gains nothing by that, since it could as well answer that late in every step.
- **Not chosen.** Always awaiting a large client would make a dead one cost the whole stretched deadline in every step.
- **Cost.** While a client is silent, a step takes up to 2.5 times that client's time.
- **Left.** One that has never answered on its present host has no time of its own, and waits for its backoff to end.
- **Test.** tests/protocol/test_round.py.
