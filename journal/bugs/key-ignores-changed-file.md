# key-ignores-changed-file

**Found by:** a model tester of experiment identity.

**How it showed.** Other weights under a used key were answered with the old job.

**Cause.** The key's hash left out files that only a check finds, since the first request lacks them.

**Fix.** A receipt also has the hash of those. A request that may lack some gets the advice on which a client sends them.

**Cost.** To repeat such a submission takes a check on the client.

**Test.** `test_a_job_gets_what_its_check_reads_unasked_and_runs_as_submitted`, in tests/service/test_submitted_files.py. It had asserted the wrong answer.
