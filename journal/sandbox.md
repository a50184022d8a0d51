# What may a job's code open, and what does it hold?

A submission's code runs in checkers, bundle builders, hosts, workers, referees, scorers and replays, all as the node's user.
Hiding `keys/` is not enough, since hosts and scorers need keys to work. So there are three parts.

## Files: Landlock

| Choice | Why |
| --- | --- |
| Landlock, not a mount namespace or a user for each job | It needs no root. Containers and newer Ubuntu releases refuse user namespaces to plain users |
| Everything is readable but a list | Data and packages lie anywhere, and plug-ins name them in their code. Landlock can only allow, so each sibling on the way to a hidden path gets a rule |
| Only the job's folder and the temporary folders are writable | Whoever may write the installation, a shell's profile or the cached `etcd` gets the secret at the next start. The node therefore fetches the default data set itself |
| No links in the job's folder | The node reads logs and refusals there, and shows them to the job's owner |
| The parent makes the rules, and the child enters them first of all | They bind one thread and its later children. A host forks a starter of its own, which would otherwise start anything unbound |
| Root gives up most capabilities | Some of them read disks and other processes without opening a hidden file |
| Names stay visible | A rule to list `/` holds for all below it, and Python lists folders to import. So a builder could name another job's file by its hash, and the node checks each bundle with plug-ins against its manifest |
| A live job with plug-ins has symbolic links to its blobs | A right holds for all below its folder, so a hard link in the scorer's folder would be writable |
| No `stat` of an entry, and a bounded wait for mounts beside the machine's folder | Any of them may be a network file system without its server |
| A plug-in's own process reads far less | See [frozen-folder](frozen-folder.md) |
| A copy of the cluster file in `for-hosts/` | A rule follows the inode, and `replace-keeper` writes a new file |

Version 1 (Linux 5.13) refuses every rename into another folder, and versions before 3 (Linux 6.2) do not govern `truncate`, so a seccomp filter refuses it there. The tests
limit the rights to those of versions 1 and 2, on a later kernel. Without Landlock jobs run unbound and the node says so: refusing plug-ins
there would stop clusters that work today. Its limits are from landlock(7) and `linux/landlock.h`.

## Keys: handed over

The node derives what a run needs and hands it over in memory, which the process empties once it has read it. Deriving in the
host and then forgetting would leave the secret in freed memory.

| A run has | Which opens |
| --- | --- |
| A secret of its own | Its hosts, and its own files at a keeper. A caller names its run before the handshake |
| Its workers' keys, in hosts only | Nothing else. A new job's follow from a secret of that job, which is all that its builder sees. An older job's follow from the cluster's, so hosts get the keys and not their source |

## etcd: a relay

The certificate for etcd lets its holder write a token. etcd's own roles do not go by certificates on its JSON gateway, and would need
passwords in every stored cluster. Keepers could pass calls on, but then every commit would wait for a busy keeper. So each node
starts one small process with its first job that has plug-ins, and it passes on only transactions within the caller's run.
Jobs without plug-ins keep the direct way.

On three machines, killing all relays cost under a second, and pausing one at most 2.5 s. Pausing all three stalled the job for about 10 s, until the nodes woke them.

## Cost

A job of 6 workers with a defense plug-in, on three machines that shared three cores of a busy computer, made 18 to 19 steps a second
in place of 22 to 25. That is about 10 ms a step. Large jobs were not timed. A relay is one more Python process on a node.

## What stays open

- Signals and modes have [their own page](outward-calls.md). Sockets are left alone, so a plug-in that means harm can ask a service of
  its user to run something. It can also use up memory, or delete other jobs' temporary files. Stopping that takes a user or a container for each job.
- Jobs that were taken before the sandbox may write anything, as they could then, since their plug-ins cannot be changed.
- A cluster or an installation under a `/tmp` of 100,000 entries made a tiny job take 23 s, since each entry needs a rule at each start.
  Those rules take 5 s of a core, and the barest loop that makes them still 0.8 s. They cannot be made once for all jobs: layers only narrow each other, so a job's own layer
  needs every entry again. Leaving them out would refuse data there.
- A temporary folder for each job, inside the node's and with no other, was tried. It protects the others' files. But `multiprocessing.Lock` then fails without `/dev/shm`, a
  socket's path gets too long, and a plug-in can no longer write to `/tmp` as the manual allows.
- A host holds its own workers' keys, so a job's plug-in can forge that job's statements.
- [`audit.key`](bugs/attack-reads-audit-key.md) is in the memory of the process that runs `craft`.
