# An input that is wrong twice alike

**The problem.** A plug-in's gradient was computed twice, but in one process. Code that depends on its process passes that: a cache of the first batch
that it meets, a mask from a generator made at first use, a count of calls. Audits find it if most processes are off, and may not if few are.
On one core, `simulate` even audited in the process that had made the inputs.

| Option | Verdict |
| --- | --- |
| Audit every input | It catches every liar too, and so changes the experiment |
| Fork the worker for the second gradient | A fork has the worker's past |
| A twin for each worker | It gets the same batches in the same order, and doubles the processes |
| A few processes for each machine, on one queue | Chosen. Each meets other workers' batches, so its past is no worker's |

**What is done.** An honest worker computes once, and signs only after a *repeater* has got the same digest. The fork server keeps one for each core and one more, and adds to them when slow workers hold them all.
A worker watches the repeater that took its order, and asks another if that is killed or paused. It never falls back on its own process.
`simulate` repeats each such input in another process of its pool, in reverse order.

**Cost.** The number of gradients is as before, but for a worker's step plug-in on a built-in model, where it doubles. Each input takes one more message,
and each repeater the memory of one more worker, which the estimate of a run does not count. [cost-of-the-fixes.md](cost-of-the-fixes.md) has the times.

**Gradients, not inputs.** A large layer's gradient is two factors, 165 kB in all for the main job's model against 2 MB of input. Worker and repeater hash those (training/witness.py).
If they agree, the repeater neither encodes nor hashes an input. If not, it encodes that same pass and the digests decide, so a gradient that only takes another form fails no run.
Dense gradients have no witness: hashing four bytes a parameter twice costs more than encoding once.

**Tests.** `test_an_input_that_depends_on_its_process_is_not_committed` and `test_a_run_outlives_all_of_its_repeaters` in tests/cli/test_wavering.py.
The model of the older test of convictions was wrong only in its worker, and a repeater now stops that first. It is now wrong in both, so that the lab's last check is still reached.

**Left.** Code that is wrong alike in both processes, and right in a third. Attackers' workers under `run` and a device still repeat within one process,
as do a defense's, an attack's and an optimizer's calls between their comparisons with a fresh one.
