# Who sees a look at a far file, or a native read?

Landlock refuses a read without a trace, and does not govern `stat`. So `cv2.imread` of a far file gave `None` and the run went on,
`os.path.exists` asked the live disk, and all of `~/.cache` and `~/.config` had to stay readable, since nobody would have learnt what a library lacked.

## Where to stand

Only the last was built. The others were ruled out from seccomp(2), seccomp_unotify(2) and Yama's documentation.

| Option | Why or why not |
| --- | --- |
| ptrace | A tracer takes part in every signal and pause, and keeps debuggers out |
| A filter that raises SIGSYS in the caller | Needs no second thread. But a program that the plug-in runs has no handler, and would die |
| Landlock's audit log | Needs Linux 6.15, and root to read it |
| Notifications to a process in Python | One more process to kill or pause, after whose death every `open` fails. Ubuntu's Yama lets it read paths only from its descendants |
| **Notifications to a native thread of the process that loads the plug-in** | All callers descend from that process and die with it. It cannot be Python, since the caller may hold the GIL |

It needs Linux 5.14 and no root. A process can have only one listener above it, so a plug-in started below another's process shares that one's thread.
The thread finds each caller's copy and notes by `RLIMIT_LOCKS`, which has had no effect since Linux 2.4 and survives `fork`, `exec` and closed descriptors.
A plug-in can change that limit, and then meets Landlock alone. Python's own hooks stay: they fail at the line that reads, and work where no listener can be had.

This replaced inotify watches on readable stand-ins, which saw nothing outside the copy, and a guess from the words of an error.

## What the answer is

Storing each step's answers was 0.5.0's mistake, since they are known on one machine only. Instead a call that *finds* a far file fails. So every committed step
has found none, and `verify` says "absent" without asking the disk. What the check sees asked is stored, as for files beside the plug-in.

Two things are left to the disk, because writers ask first. Pillow asks for the file that it saves, so a look is forgiven if that process writes the file by the call's end.
pandas and `torch.save` ask for the folder, and `os.makedirs` for those above it, so folders are not hidden. Hiding them in `verify` would fail every
plug-in that logs. A result that depends on a bare folder, which only a step asks for, can therefore still change.
Refusing it unless the same call writes there would end a plug-in that asks in every step and saves in every hundredth.

A folder that the check finds is stored like a file. If it has since gone, or is not on a node, the first write below it makes it again.
Hiding from native code one that the check did not find was tried: `torch.save` then failed after a resumption, in a folder that step 1 had made.

A job's step cannot ask its author's disk, so there a vain look fails too, unless the call goes on to write that path. Libraries probe unasked, so hidden
files, shared libraries, `/opt` and folders such as `lib` and `bin` are let pass. Matplotlib, pandas, transformers and PyTorch's compiler, first imported in a step, needed no more.

## Cost

A call that names no file pays one `lseek`. These are for two cores of a shared virtual machine, twice each.

| | A `stat` | `import torch` | A `stat` in the batch class, beside four busy loops |
| --- | --- | --- | --- |
| Unwatched | 2 µs | 1.3 to 1.5 s | 2 µs |
| First version | 71 to 87 µs | 2.9 to 3.7 s | 7,700 µs (once) |
| The thread in the normal class, woken on the caller's core | 15 to 18 µs | 1.8 to 1.9 s | 65 µs |

The two changes were timed only together. The second needs Linux 6.6, so on 6.1 expect the first version's first two figures. PyTorch is
usually imported before a process is watched.

While the process with the thread is paused, its forks wait at their next file. That counts as no hang, and a paused loader is replaced.
A paused fork server holds up only a model that opens files in its passes.

## Wrong guesses

- That paths could be compared as written. `/lib` is a link, so `verify` hid the system's libraries from the linker.
- That a replay needs no memory. A plug-in may ask for the size of the file that it has just saved.
- That opening a folder is listing it. `mkdir -p` opens those on its way, so `getdents64` is what counts.
