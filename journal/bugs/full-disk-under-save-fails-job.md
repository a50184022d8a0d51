# full-disk-under-save-fails-job

- **Found by** a model tester of [typed failures](../typed-failures.md).
- **Showed:** One machine's temporary folder filled up under a defense's `np.save` or `torch.save`, and the job failed for good.
- **Cause:** Those libraries give no errno for a short write, so the experiment got the blame.
- **Fix:** Their words count as a full disk, as do those of safetensors and SQLite. Thirteen ways to save were tried on a disk that was full, and on one that filled as they wrote.
- **Cost:** None. A new release of a library may change its words, which the test would show.
- **Test:** tests/system/test_errors_as_text.py, `test_libraries_that_save_a_file_tell_of_a_full_disk`.
- **Rejected:** Blaming the machine for any error while its temporary folder is nearly full. The failed file is often deleted by then, and a plain bug would read as a disk's fault.
- **Still open:** A TorchScript module's `save` aborts its process on a full disk, which counts as the plug-in's crash.
