# partial-leaders-resign

- **Found by** a model tester of the steps.
- **Showed:** Under partial participation, one cut link made every leader resign.
- **Cause:** A leader wanted the quorum of all workers, and not that of a draw. So did the rule that moves a dead machine's workers at once.
- **Fix:** Both use the draw's quorum. A leader with under half of all workers still resigns, since another may have the rest.
- **Cost:** None.
- **Test:** tests/simulation/test_participation.py, `test_a_leader_whose_draws_have_their_quorum_outlasts_a_cut_link`.
