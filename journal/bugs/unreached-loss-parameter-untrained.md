# A parameter that only a rare batch reaches was never trained

- **Found by** a model reviewer in this journal, and shown by a model tester.
- **Cause.** Only the trial batch's graph was searched.
- **Fix.** Every pass of a plug-in's model or loss is searched, and the run fails with the cause (training/strays.py). Searching the file's variables would refuse a teacher that runs under `no_grad`. Earlier runs have the flaw `stray_tensors`.
- **Cost.** A walk over the graph in each such pass. The refusal can come after step 1.
- **Test.** tests/training/test_own_losses.py.
