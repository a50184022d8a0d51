# How does one process learn whose fault another's error was?

By its type. An error used to become a text at each border, which the other side searched for `[Errno 28]`, "times in a row" or "out of memory". A plug-in's own words could match.

| Border | What crosses it |
| --- | --- |
| A clean process, a pool, a fork, a plug-in's server, a repeater, a device process | A `Failure` (`system/failures.py`): a kind, a blame, an errno and a text |
| A worker's or referee's answer | The same, with all but the text in the place of the result |
| A host's crash | An exit code (`process/exits.py`). A file would need the disk whose fault it may tell of |

The class that is raised gives the kind and the blame. A full or unreadable disk among its causes moves the blame to the machine.

PyTorch, CUDA, the loader and `tempfile` tell of a lack of memory or disk only in words, and so does etcd of a proposal that it dropped. Those words are still looked for,
but only in the library's own exception, in the process where it is raised. Text that is shortened for people, as in `results/causes.py`, decides nothing.

## One rule for crashes

Four crashes of a host in one step fail the run. Any others give the machine up once there are five that span a minute without a commit, under `run` and in a job alike.
A host that a step crashes never crashes a fifth time, so only one of the two applies. A kill counts only if memory ran out, and an error that may pass never does.

Making both end as `stopped` was considered. With several hosts a step may crash only one at a time, and the run would then stall for good.

## What has no bound, on purpose

- A run whose disks are full or read-only stalls and says so, since a job that fails cannot be resumed.
- A job's host that cannot even be started is tried for ever, and shown, for the same reason.
- With `late = "wait"`, a paused worker is awaited.
