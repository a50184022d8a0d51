# How is a job kept from other processes, and from files' modes?

Landlock stops tracing, and from Linux 6.12 signals. It has no rule for limits, priorities, or a file's *labels*: its mode, owner, dates and attributes.
A seccomp filter refuses those calls, but cannot see whose process or file they name.

- A limit can be set only for the caller. A priority or an affinity for any numbered thread succeeds without effect, since OpenMP gives up on an error.
- No label can be changed at all. But `shutil.copy` and `tar` need to, so a preloaded library sends the open file to a thread of the node. That changes it if the job may write it. Going past the library gains nothing.

| Ruled out | Why |
| --- | --- |
| Read-only mounts | Containers and Ubuntu 24.04 refuse the namespace. It would pin every disk, and `/proc/self/exe` leads past it |
| A seccomp listener in the node | A process can have only one, and the plug-in's frozen files need it |
| That listener as the barrier | Its thread shares the plug-in's memory |
| A namespace of pids | Hosts and nodes exchange pids |
