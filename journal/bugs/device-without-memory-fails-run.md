# device-without-memory-fails-run

- **Found by** a model tester of machines that join and leave, and recovery.
- **Showed:** A `cpu-process` device that was refused memory once failed the run.
- **Cause:** PyTorch's allocator for main memory raises a plain `RuntimeError`, in other words than CUDA's.
- **Fix:** The device process also uses the list of such words that `verify` had. No type or number tells them apart.
- **Cost:** A model that raises those words by itself is tried again for 10 minutes.
- **Test:** tests/device/test_served.py, `test_a_task_that_was_not_probed_outlasts_crashes_and_refused_memory`. No GPU was tried.
