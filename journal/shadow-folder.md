# How are a researcher's files kept from a check or a replay?

Up to 0.6.0 a write reached the disk unless a list of calls caught it. Now there are two layers.

- **Landlock refuses** to write, make, move, cut or remove anything outside Turncoat's own folders. It needs no list and no root.
- **The thread that sees file calls** makes the change below a temporary *shadow* folder, so that a plug-in that saves its output still works. A call that it misses fails.

Landlock does not govern modes, owners, dates or attributes. For those the thread is the barrier: it has every such call up to Linux 6.5, and later calls are said not to exist.

A process is held so unless it was told that it makes the steps of that very bundle. On a node, a check has a shadow only for the temporary folders, so that it is refused what its job would be.

| Ruled out | Why |
| --- | --- |
| An overlay mount | Most containers and Ubuntu 24.04 refuse the namespace |
| Only refusing | Every run whose plug-in logs would fail `verify` |
| Writing into the frozen copy | In a step, a write by an absolute path leaves the copy as it was. A replay would read other bytes |

The shadow is no full overlay. Only a preloaded `chdir` leads into it, and only a data plug-in misses what it has deleted and lists what it has added to a real folder.
That is why compilers' caches stay writable, and why the `load` that fills a local run's bundle works in the real folder: a wrong listing there would become the run's data, and a download would not last.

A check's `load` has the shadow. All checks of one process share it, so a first download is made twice and no more. One that fails there is refused: a second call in the
real folder destroyed files. The first plan was to let it add files and to keep it from changing any. But a real marker beside a stale cache is a wrong result.

Without a listener, as in WSL 2, Python's calls are diverted in Python, and native writes by absolute paths fail.
