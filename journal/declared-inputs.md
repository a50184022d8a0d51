# Which variables, folders and libraries does a plug-in get?

## The problem

Up to 0.7.0 a plug-in had the whole environment, and about 300 lines guessed from its syntax tree which variables counted. Two rounds of fixes each left new cases:
a name like a secret's, a computed one, a copy, a shell. Each made a report average different experiments, or a job differ from a local run.
Folders that only a step asked for were answered by the live disk, and nothing recorded a library's version.

## Variables

The spec names them, and all others are removed before the first line. So the result cannot depend on one, however it is read. What is left is the user's surprise:
someone who sets `LR=0.1` must not silently get the default.

| Option for a copy of the environment | Why not, or why |
| --- | --- |
| Say nothing | A class of settings takes its defaults in silence |
| Refuse every copy | `subprocess.run(env=os.environ.copy())` and importing some libraries would fail, for no gain |
| Give the copy values that raise when used | Native validators read a string without calling it, and programs would get garbage |
| **Refuse if the plug-in's files spell a removed name** | Chosen. It is a guess, but a miss changes no run's identity or replay |

[Stand-ins in copies](bugs/copy-of-variables-gives-default.md) were built and taken out again. None of the others was built. Refusing every direct read, set or not, was dropped too: `os.getenv("LOCAL_RANK", 0)` is common and harmless.

A job carries the names of its author's variables, so that its steps refuse what a local run would. It gets the values of `env` from its author, so nodes compare nothing.
Libraries' settings stay in the environment, but the plug-in's own code is refused them. A plain list of prefixes would have passed `HF_MODEL` unrecorded.

## Folders

A step whose own code finds or makes a folder that the run has not recorded fails, and Python in a replay finds it absent. Making one had to be refused too.
Otherwise a replay that hides the folder goes on to `mkdir`, which the shadow answers with "it exists".

The first version refused libraries too. But they make and seek their caches unasked, as PyTorch's compiler does wherever an inherited variable points, so they keep the live answer.
Hiding folders from native code was left out. `realpath` asks for every folder on the way to a library, so the listener would need the whole rule a second time, in C.
The savers of PyTorch and pandas keep their patch, since stored runs need it to verify.

Writing files by an absolute path stays allowed without `outputs`: no answer comes back from it. A relative output lies in each run's `scratch/`, so a sweep's cells cannot
overwrite each other. A job would lose it, and is refused. Keeping it would take merging the files of all its machines.

A step may list a folder only if the run's identity covers its entries. A trial patch allowed only what the check had seen listed. That would have refused
`os.listdir("tables")` in every defense, since no check makes a defense's calls.

## Logs

Each process runs the first lines, so a log that they open with `"w"` is emptied again. They are refused if their own code empties a file by an absolute path and leaves it open, or if it is later appended to.
Refusing every truncation would have hit a harmless dump of settings. Libraries' own logs are spared, since they have unique names and users cannot change their mode.

## Libraries

Only direct imports in reachable code count. With their dependencies, any patch release of a progress bar would turn a job away.
PyTorch and NumPy are left to the probes, which compare bits: a laptop's build rarely has the version of a node's.
