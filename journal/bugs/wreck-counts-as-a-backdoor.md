# A model that another attack wrecked counted as a living backdoor

- **Found by** a model tester. A failed backdoor had a lifespan of 80, since sign flips later made the model predict its target.
- **Cause.** [The allowance for momentum](late-backdoor-has-no-lifespan.md) passed over every low rate for 54 steps, whatever else struck.
- **Fix.** A low rate is passed over only if the next evaluation comes before another table's strike. Strikes count from as long before `to_step` as momentum takes to deliver them.
- **Cost.** A true late rise beside another attack gives 0, with a note that names the steps. The rates cannot tell the two apart.
- **Test.** `test_a_rise_after_another_attacks_strike_is_not_the_backdoors` in tests/lab/test_lifespan.py.
