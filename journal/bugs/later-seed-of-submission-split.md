# later-seed-of-submission-split

**Found by:** a model tester of the clients.

**How it showed.** A seed submitted later was not averaged with its cell.

**Cause.** Each job holds what any job of its submission reads, and all of that counted.

**Fix.** A job notes which of those files its preparation did not open. They count only if its plug-in names them. Jobs of 0.6.0 lack the note, and stay apart.

**Cost.** None.

**Test.** `test_a_file_that_only_another_job_of_its_submission_reads_does_not_count`, in tests/service/test_submitted_files.py.
