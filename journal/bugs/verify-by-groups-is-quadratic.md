# With too little memory, `verify` was quadratic in the steps

- **Found by** model testers. By groups, 40 steps of 128 workers were given up at step 17, after 14 times the usual time. `--steps 1-2` was no way round it, since convictions are proved whatever is named.
- **Cause.** No momentum was kept between passes, and each thinned aggregate needed seven passes from step 1.
- **Fix.** There is one replay for all sizes. [Inputs that do not fit](../verify.md#when-the-inputs-do-not-fit) lie in a file. The passes are deleted.
- **Cost.** A short run that 0.8.0 verified by groups needed no disk, and now needs up to one input for each worker. The time then follows the disk, so no fixed factor can be promised.
- **Wrong guess.** I first meant to keep the passes and save the momenta between them. That needs the same disk, and repeats each gradient for each sum.
- **Test.** tests/lab/test_by_groups.py: the same lines and the same number of gradients as with enough memory, also on thinned runs and under Krum.
