# rush-sends-zeros

- **Found by** a model tester, against a PyTorch loop of its own.
- **Showed:** With `worker_momentum = 0` and `from_step = 3`, `rush` gave the model of attackers who send zeros.
- **Cause:** It repeats its parent, and without momentum none is kept.
- **Fix:** That is refused for a new run. From step 1 it sends zeros with any momentum, as the manual now says. To keep the input would need parents, with their recovery, for this one attack.
- **Test:** `test_rush_is_refused_where_the_input_that_it_would_repeat_is_not_kept`.
