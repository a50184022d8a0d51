# What a machine must reproduce

**The problem.** The probe was one worker's gradient. The built-in MLP has the same bits everywhere, so two makers' processors both passed, and then
computed different root gradients or plug-in results for their own slices (bugs/probe-misses-plugins.md, bugs/probe-misses-root-gradient.md).

| Option | Verdict |
| --- | --- |
| Call each defense, attack and optimizer on made-up inputs | No. It takes only some branches: an attack that begins at step 500, or a rule whose choice differs only at a near tie, passes. A plug-in that saves results would overwrite them with made-up ones whenever a host restarts |
| Demand the same processor name and versions | No. It turns away machines that have the same bits, and misses a library that chooses by something else |
| Repeat every slice on a second machine | It doubles the exchange, and cannot help `verify` |
| Hash what the libraries give | Chosen |

**What is done.** A manifest has `probes`: the root set's real gradient if the defense takes one, and, if steps call any plug-in, a hash each of Python, NumPy and
PyTorch. Those cover products, reductions, decompositions, elementary functions and the generators. PyTorch is left out only if every such plug-in imports nothing but
the standard library, NumPy and Turncoat, so a NumPy rule still runs on a mixed pool. A host with other bits is turned away, and `simulate` does not resume.

A replay compares every result with its record anyway. So it goes ahead, and looks at the probes only once a result differs: `verify` then exits 3 and not 1.
A run without probes is judged so by its `made_with`. Before such a run goes on elsewhere, some of its steps must come out the same.
That was found by the stored `fltrust` run of 0.6.0, made on an AMD processor: on a real Intel one it failed `verify`, also under 0.6.0, and was extended with other bits.

**Cost.** One or two forks as a bundle is built and as a host starts, and nothing in a step. A job with a plug-in that can reach PyTorch now uses only the machines
of one maker, and any plug-in only those whose Python and NumPy agree, even if it would have had the same bits on all.

**Left.** A third library with kernels of its own, or in two versions, is seen only if it is in the gradient. A job that 0.6.0 began has no probes.
