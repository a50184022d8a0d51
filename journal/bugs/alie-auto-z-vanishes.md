# ALIE's automatic z was 0 or negative for one or two attackers

- **Found by** a model tester, in 4 of 11 strikes with 10 workers drawn. Full runs with so few attackers had it too.
- **Cause.** The paper's formula asks for a majority, which no positive shift gives so few.
- **Fix.** z is at least the quantile half an input past the middle. No value that was positive changes. `rop` shares it. Earlier runs have the flaw `vanishing_z`.
- **Cost.** It departs from the formula in those steps. A number for `z` gives any other shift.
- **Test.** tests/lab/test_few_attackers.py.
