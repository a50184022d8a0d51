# upgraded-job-reads-live-file

- **Found by** a model tester of the operator's tools.
- **Showed:** A job that waited through the upgrade from 0.5.0 followed an edit of a file, and never verified.
- **Cause:** That release pinned a file at a step's first read. This one let any file without a pin through.
- **Fix:** Such a job fails, names the file, and asks to be submitted again.
- **Test:** `test_its_waiting_job_fails_rather_than_read_a_file_without_a_pin` in tests/plugins/test_pinned_by_0_5_0.py.
- **Left:** As in 0.5.0, native reads are not seen. Hidden folders are let pass.
