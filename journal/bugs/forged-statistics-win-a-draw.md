# Without audits, half of a draw could forge the running statistics

- **Found by** a model reviewer, in this journal.
- **Cause.** A plug-in could write any report, and no rule can tell which half of the reports is true.
- **Fix.** lab/screen.py clears a report that no pass through the step's model has measured. The input is still false, so audits still convict.
  Left: true passes on poisoned data, by half of a draw. They look like odd honest clients ([limits](../running-statistics.md#limits)).
- **Cost.** Forged statistics cannot be studied.
- **Test.** tests/training/test_statistics.py, `test_half_of_the_inputs_have_no_say_without_a_pass_even_without_audits`.
