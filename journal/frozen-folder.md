# Which files does a plug-in see?

Up to 0.5.0 a plug-in read whatever it liked, and the run pinned each file as Python first opened it. That missed `os.path.exists`, `glob`,
native code and threads. It pinned a step's file on one machine only, and had to guess which files were logs. Eleven rows of the README's known
issues came from it. Now the files are chosen before step 1, and every other read fails.

## How a read is stopped

Only the chosen option was built. The others were ruled out from their manual pages.

| Option | Why or why not |
| --- | --- |
| A mount namespace, with the copy mounted over the original | Exact, also for absolute paths. But Landlock forbids mounts, so no job could have one, and most containers refuse it |
| A supervisor that answers every call (seccomp_unotify(2)) | Sees native code and `stat`, but is no barrier. It is used [beside Landlock](file-calls.md) |
| A library in `LD_PRELOAD` | Must be in every process before it is known to run a plug-in |
| **Landlock, and a private copy of the folder** | Binds native code, threads and other programs, needs no root, and nests inside a job's sandbox |

Landlock cannot hide names, redirect, or say what it refused. Three small things make up for that, all in the plug-in's own process.

- **Stand-ins.** The index lists what lies beside the plug-in, and each file that is not held becomes a sparse file that cannot be read, for which root gives up its right to override modes. So
  `exists` and `glob` give the answers of the day on which the run was made. The listing
  stops at 2,000 entries, and a look into what it left out fails if the file is there.
- **An audit hook** names the file of a refused `open`, and the call fails even if the plug-in catches that.
- **Absolute paths** to held files are redirected in Python's `open` and `os`. The plan was to refuse them. But they were the only way to name a
  file in 0.5.0, whose stored runs need the same redirection, and adding a file to `files` should be enough to mend a refusal.

[file-calls](file-calls.md) tells how the same is done for native code, and for a look at a far path.

A small simulation with two plug-ins took 4.2 s on one core of a busy machine, and 6.0 to 6.4 s with 1,900 files beside it.

## What a defense reads in its steps

No check calls a defense or an attack's hooks. A call on made-up rows would write made-up lines to the researcher's logs, could hang, and would miss later
steps and attacks. So the files that their text or settings mention are held: at most 100 and 16 MiB. A log is held by mistake if it is named away from
the line that writes it. That does no harm, since relative writes go to the copy, and files below a mentioned absolute path are left out.

A process of a defense, attack or optimizer gets no large file that only another plug-in reads. They had made 22 of 31 copies of a model's weights.

## How a check learns what is read

The check's copy has links to the real files, with a time of access of 0. Following a link sets it, whoever does so. inotify on the real folder
would also count an editor or another run, and trying again after each refusal would take a check for every file. Under `noatime` only Python's
reads are learned. What the check writes stays in its copy, so the first seed leaves no cache that the second would hold.

A cluster's check does not have the researcher's folder. Uploading all of it would send `.env` files to the cluster, and always checking on the client too
would double each `submit`. So the client checks only after the cluster has refused a read.

## Imports

Python's finder asks the disk without `os.stat`, and takes a folder that it cannot read for an empty one. So a patched library on `sys.path` gave way
to the installed one. Now one finder answers for all folders that are not installed: from the copy, or by a refusal if only the disk has the module.
A job cannot ask that disk, so it refuses a folder in which the survey did not look.

The check is shut in too, and cannot fetch what it is seen to import from elsewhere. A process outside the sandbox could, but it would be a second way in.
So the survey follows the strings of a file that mentions `sys.path` to every folder that they may name. A wrong guess costs a refusal or a spare file.

A model and its loss share `sys.modules`. An `__import__` for each would miss `importlib` and `pickle`, so a clash of names is refused.

## Data

A data plug-in is not shut in: its files may be of any size, and the run stores its arrays. A job's check notes the hash of the examples instead,
which covers native readers too, and the job fails if they differ when it is prepared. That costs one more load at `submit`.

## Hubs

The files of Hugging Face's and PyTorch's caches that the check touches are held like any other, and the caches' variables then point at the copy.
With all-MiniLM-L6-v2 that was 3 files and 91 MB. The run verified with the cache deleted and the hub unreachable. Leaving the cache as part of the
installation was simpler, but a job cannot write it, and `main` may move.

## Rot

Each file and the index are named by their hashes, so a process without a manifest checks them as it copies them. Python's reads hash the copy
again, and so does any error of the plug-in before it is reported. Native code that reads a copy which rots *after* that is not checked.

## Wrong guesses

- `tempfile` finds its folder by opening a file there for reading and writing. So a process started by a bound one found none.
- Landlock can allow only what exists, so the first download into a new cache failed.
- Pillow opens a new file as `w+b`, which Landlock counts as a read. That is tried again without the `+`, and so is a log's `a+`.
- Hidden folders were left out of the listing, and so looked absent. Now only those of tools are, such as `.git`.
- The listing was made before the data was loaded, so a model did not find the vocabulary that `load` had written.

## The rules in full

A run holds a frozen copy of the files that its plug-ins read, so that they see the same in a job and in `verify`. A *check* tries the plug-ins before step 1. The copy has:

- the plug-ins, and your modules that they import;
- what the check saw them read beside a plug-in or the spec, or in the cache of Hugging Face or `torch.hub`;
- up to 100 such files (16 MiB) that a defense or an attack names in its source or settings;
- whatever the spec lists, as in `files = ["tables", "../weights.pt"]`.

The limit is 2,000 files and 2 GiB, and [less on a shared cluster](../docs/operating/cluster.md#limits-and-retention). Each process has its own copy.
If you save one of them while the run starts, it is refused.

| A plug-in | Result |
| --- | --- |
| Reads a frozen file | It has its dates and its links, [mostly](../docs/known-issues.md#limits-by-design) also for native code and programs. A relative path starts at the spec's folder |
| Reads any other file of yours, as `git` does | The run fails, even if the error is caught, and says what to add to `files` |
| Lists a folder beside it | The entries are frozen, and sorted by name. A step that computes the folder's name fails, unless `files` has it. Python's listings lack `.cache` and `.ipynb_checkpoints`. A walk skips what `.git`, virtual environments, caches and runs' stores contain. From the spec's or the plug-in's folder, Python's `rglob` and `walk` skip earlier runs too |
| Lists a cache, or runs with over 10,000 entries in all | The run fails, and names the folder. A cache is `.cache` or a visible folder with a `CACHEDIR.TAG`, unless `files` names it. A job is refused if its `load` gives other data for skipping any folder |
| Asks whether a file or folder exists | The answer is frozen beside the plug-in, and if the check saw it asked. Finding any other fails like a read, unless the plug-in has written that file or it lies in `outputs`. In a job's step, so does asking in vain |
| Writes by a relative path | That process can read it back. Forks share only what they append to. A local run keeps the latest in `scratch/` |
| Writes by an absolute path | It cannot read that back. Only the run itself writes there. Open a log with `"a"`: every process runs the first lines, so `"w"` is refused there |

Name the folders that your steps make or ask for:

```toml
outputs = ["/data/plots", "logs"]
```

They then exist wherever the plug-in runs, also in `verify`. The live disk says what is in an absolute one, so let no result depend on that. A sweep's cells share it.
A relative one is each run's own, below its `scratch/`. A job's is [fetched with it](../docs/operating/cluster.md#researchers). A folder that the first lines make needs no entry.

The check, `verify`, `Run` and the replay for a branch or a resume change none of your files. What a plug-in writes, renames or deletes there happens in a temporary
folder. Only the caches of PyTorch's compilers are written, and in a check those of the hubs.

After the check, a local run calls `load` once in your own folder, so that its downloads and caches last.

A data plug-in may read anything, since the run stores its arrays. The model can read what its own run's `load` writes beside it, up to 256 MiB.
Calls of a `load` that writes there take turns.

Imports search the standard library, the plug-in's folder, the spec's folder, `PYTHONPATH`, then installed packages. What Turncoat has already imported, such as NumPy, cannot be replaced.
Modules from an editable install or an added `sys.path` entry are frozen too, or refused by name. What `pip install --target` put on `PYTHONPATH` is not.
Plug-ins that share a process cannot import different modules of one name.
