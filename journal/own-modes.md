# Who owns a process's settings

A research script begins with lines that change its whole process: the default dtype, `set_flush_denormal`, `chdir`, `os.environ`,
a patch to a library, a hook for all modules. Hosts, workers, `simulate` and `verify` must get the same bits, yet each once loaded
another set of plug-ins.

## What 0.5.0 did, and why it went

It kept *modes* for each file: thirteen settings that were read, switched and put back around every call, with threads taking turns.
Patches were found by rewriting the file's syntax tree, and `threading.Thread.start` was replaced to pass the turn on. That was 530 lines.
It missed whatever was not on its list, such as an entry in a library's dict or a helper module's patch. It patched the notebook that imported it.
And built-in models paid for it: switching was 29% of the Python in a worker.

## Now

A process that loads a model is that model's for good, and builds it once. What the file sets simply holds.

| Who needs the model | Where it is loaded |
| --- | --- |
| Workers and referees | In their fork server |
| `simulate`, `verify`, replays | In the pool's *founder*, a fork between the caller and the pool |
| A check or a bundle | In forks (`training/forked.py`). One runs the top level, and its own forks build |
| The scorer | Once. Each score is a fork of that process, so no cache reaches the next |
| The root gradient | In a process of its own (`host/aggregation/root.py`). A built-in model stays in the host |
| `Run.state_dict` | In a clean process |

A data plug-in's `load` is a fork too, and its arrays come back as .npy. A fork's errors are raised in its caller, and its death becomes the
caller's. So whatever watches a clean process for hangs and crashes needed no change.

Turncoat's own code still runs beside the model: an owner combines its slice, and a built-in attack scales an input. For them four things remain.

| What | Why |
| --- | --- |
| The floating-point mode holds only in the model's calls | An owner that flushed would contradict its host |
| One thread again after each call, and `np.seterr` undone | Bits depend on the first. With the second our arithmetic would raise |
| OpenMP's threads end before a fork | libgomp does not survive one |
| Forks get the default SIGTERM, and die with their parent | `Pool.terminate` would wait for ever |

| Considered | Why not |
| --- | --- |
| Each process of a pool loads the model itself | The imports and `build` would cost their memory and time once for each core, and a hub would be asked as often |
| One fork for a whole bundle, which builds the model seven times | A second `build` would meet the loss's default dtype, and add a global hook twice |
| Run the top level again in one process, to see whether it draws at random | A patch such as `relu = 2 * relu` would pile up. A second fork tells |
| Import a model's packages once, in the caller | A package may set as much as a file. The price is that each top-level fork imports them again |
| Refuse the usual first lines | They are ordinary use |
| `OMP_THREAD_LIMIT=1` against `set_num_threads` | Libraries that have been told of two threads may cut their work for two |

Python seeds `random` anew in every fork, so `in_fork` puts that state back. Else a data plug-in would draw other examples than in stored runs.

## What it costs

Three turns each of `simulate` on three cores of a busy machine. A small model plug-in that is scored at every step made 41 to 47 steps a second
with 0.5.0, and 51 to 59 now. The whole command, of ten steps, took 4.7 to 5.2 s, and 5.2 to 6.3 s. A small built-in model made 56 to 76 steps a second, and 73 to 95.

One `simulate` runs a model's top level, and so its imports, in eight processes, where 0.5.0 imported in two. With a package that takes seconds to import, a start is
that much slower. A sweep or a submission checks each task once. The forks that list a file's parameters and that try the encoding could join the first check's.

## Stored runs

Up to 0.4.0 a plug-in's floating-point mode spread to all code in its processes. A spec does not show whether a plug-in flushes, so this is no
flaw in `spec/flaws.py`: `task.json` has `contains_floats`. Without it, the plug-ins' processes are asked for their mode, which then becomes the usual one
(`old_floats.py`, in `worker` and `lab`).

Patches spread likewise (the flaw `shared_patches`), and that cannot be had again with separate processes. It matters only where one plug-in
patched what another called.

## Not contained

A model's patch to NumPy, or to Turncoat itself, reaches the owners and built-in attacks in its workers. An owner that then contradicts its host
fails the run, and is not convicted.
