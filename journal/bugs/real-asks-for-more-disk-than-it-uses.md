# real-asks-for-more-disk-than-it-uses

- **Found by** a run of examples/real.toml on a GPU, which asked for 100 GiB and used 57.
- **Cause:** No fault of the estimate. That run was never stopped, and a stop saves 28 GiB of momentum. The rest is the margin of an upper bound.
- **Checked** on a processor with the same steps, momentum, encoding and attack, but 64 workers and 2M parameters. Stopped at step 46, it peaked at 1,831 MiB of an estimated 2,022. It was not repeated on a GPU.
- **Fix:** The known issue advised 86 GiB of free disk, with which the run is refused. That figure is what a recovery from a crash needs besides, and now stands there.
