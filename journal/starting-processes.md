# The ways to start a process

## The problem

Four modules seemed to start processes: `warm`, `pool`, `clean_process` and `fork_server`. Two different functions were called `spawn`.
Eight places called `os.fork`, and each had its own code to die with its parent and to end. Two of them let the copy run on into
its parent's callers. Seven places put Python's command line together.

## The decision

Starting is in `system/processes/`, once for each kind.

| Call | Gives | For |
| --- | --- | --- |
| `fork(work)` | A copy of the caller, which does `work` and ends | Whatever needs the caller's memory. No other code calls `os.fork` |
| `spawn(command)` | Any program | etcd, and a new interpreter |
| `start_program(command)` | One of our programs, with nothing of its caller's | Hosts, keepers, scorers and clean processes. A [starter](warm-starts.md) forks it, or else `spawn` runs it |

The rest only use these, and are named for what they add. In `process/`, `Supervised` restarts a program, `CleanProcess` calls a function in
one, and `ForkPool` spreads jobs over forks. They need the protocol's errors or a run's arithmetic, so they cannot lie in `system`.
The one process that must outlive its parent, the cluster of `turncoat up`, is a plain `subprocess.Popen`.

## What was not merged

**The fork server and the starter** looked like one job: each loads once, and forks on request. Both were made to fork 512 children that only
send their pid, from a process with PyTorch imported. They ran three times in turns, on two cores of a busy machine.

| | The children's private memory | Processor time |
| --- | --- | --- |
| The fork server's loop | 699, 703 and 701 MB | 4.9, 5.6 and 4.9 s |
| `Starter` | 1,183, 1,170 and 1,179 MB | 6.7, 6.9 and 5.2 s |

A starter keeps a socket and a pidfd for each child, which every later child must close. It also renumbers descriptors, sets the title and
compiles a program, and each page that this touches is copied. Its caller waits for the pid, which a host's event loop must not.
So the fork server keeps its loop of twenty lines.

**`ForkPool` and `CleanProcess`** are opposites. A pool exists to share its caller's memory, and a clean process to share none. A pool is
made inside a clean process.

**`in_fork`** (`training/forked.py`) is no pool of one. Its fork draws the caller's random numbers, and its death is the caller's.

## Start-up time

Three steps of examples/first.toml, before and after b5d36f4e in turns, on two cores of a busy machine. The model's hash is the same.

| Mean wall time | Before | After |
| --- | --- | --- |
| `simulate`, 3 times each | 4.3 s | 4.2 s |
| `run`, 3 times each | 9.2 s | 9.8 s |
| `run`, 8 times each | 8.0 s | 8.7 s |
| `run`, 4 times each, with every process watched | 9.0 s | 9.2 s |

`run` looked slower, and no cause was found. The old code alone took from 6.5 to 10.9 s. Both start the same processes and take as many page
faults (424,000 to 426,000). In the last series etcd, which did not change, took 4% more processor time, and the clean processes and starters 5% more.
So the gap is probably the machine's. It was not measured on an idle one.

## Which call starts what

`system/processes` starts child processes, and each dies with its parent. `fork` copies the caller, and `spawn` runs any command.
`start_program` runs one of Turncoat's own programs. That takes milliseconds where a *starter* has already imported the code and only has to fork.
The `process` package builds on these: `Supervised` restarts a program, `CleanProcess` calls a function in one, and `ForkPool` spreads small jobs over forks.
An error passes between processes as a `Failure`, which says whose fault it is. Its text is only for people.
