# The operator's examples, run as written

The Slurm script, the systemd unit and the Prometheus configuration had never been run, and `replace-keeper` only with
bare keepers. All were then tried on one computer, with Debian 12's packages.

| Example | How | Result |
| --- | --- | --- |
| `experiment.sbatch` | Slurm 22.05, with four `slurmd` on loopback addresses | `first.toml` finished and verified. Cancelled after step 105, the same command resumed it |
| `turncoat.service` | `systemd-analyze verify`; its `ExecStart` and environment, as an ordinary user without a home, in four network namespaces with the example's cluster file | Each node found its place by its address. All stopped within 2 s of SIGTERM. **systemd itself did not run**, so `User`, the folders, `Restart` and `KillMode` are untried |
| Prometheus | 2.42, with the configuration of docs/operating/cluster.md | Every gauge arrived. `promtool` dislikes only the abbreviation in `turncoat_job_steps_per_s` |
| `replace-keeper` | A keeper's node killed under a running job, and replaced at a new address | The new keeper was ready in 4 s. The job went on, and verified |

## What was wrong

- **The old machine came back as a twin.** Its keeper exited, as the test of keepers demands, but its node went on.
  It started a second host under the same number, and reported its health over the new machine's. With
  `Restart=always`, any replaced machine that is switched on would do so. A node now reads its place's `replaced` in
  the transaction in which it reads the queue, so one that has lost its place learns of no job, and exits.
- **Nodes that were not restarted gave clients the old address**, and `fetch` draws a keeper from that list.
- **The Slurm script ended with 0 whatever became of the job.** It also stopped its nodes with SIGTERM to `srun`, which
  kills them outright, so every good run ended in errors.

## Machines and models that differ

On the same four nodes, with plug-in models:

| The model | What the researcher saw |
| --- | --- |
| Differs by 1e-6 on one machine | `queue`, `follow` and `/api/machines` said that the machine was turned away, and why. It had over a third of the workers, so the job stalled for 51 s until they were moved, then finished and verified |
| Is always noisy | The job failed before step 1: "The model does not repeat itself" |
| Turns noisy once its weights grow | The job failed at step 19 with that reason, and nobody was convicted. `verify` fails on it, at a loss that does not repeat |
