# disk-for-a-round-too-many

- **Found by** examples/real.toml, which asked for 127 GiB of disk and used 57.
- **Cause:** A run of 50 or 100 steps was charged for a round of copies that only begins with its last step. With 128 workers and 2M parameters, 50 steps wrote 373 MiB of copies,
  on one host and on four. 676 were foreseen.
- **Fix:** That round is left out, which makes it 433 MiB, and 99 GiB for the example. 28 GiB of those are for the parents that a stop saves, so 64 GiB is rightly refused.
- **Test:** tests/lab/test_disk.py, `test_a_host_needs_room_for_a_stop_and_for_the_rounds_of_copies_that_its_run_has`.
