# Where a defense, an attack and an optimizer run

Up to 0.5.0 they ran in the host and the workers. About 900 lines switched each one's settings, patches and files in and
out around every call, and model testers kept finding what those missed: a patch through a dict, a helper's patch, a
call that holds the GIL, `audit.key` in the host's memory. A process has none of those gaps.

## The shape

```
caller ──starts──► starter (new interpreter: NumPy, Turncoat, and PyTorch if the file seems to need it)
                     ├─ loader (runs the file once) ──► a server for each calling thread or process
                     └─ second loader                ──► a new server for each call "anew"
```

Calls go both ways over one socket, with all bytes in two files in memory (`plugins/channel.py`). `rows` and an
optimizer's state are decoded straight into that memory. Every other array is copied out of it, since a plug-in may keep one.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Where does a loader come from? | A fork of the caller (3 ms); a new interpreter (0.4 s, and 2.5 s with PyTorch); a fork of one new interpreter for all loaders | The last. The caller's memory has the secrets. With an interpreter for each loader, a run with five PyTorch plug-ins on four machines imported it dozens of times |
| A sliced defense on many cores | Threads, as before; a server for each thread | Servers. Threads share the global generators, so a drawing defense was detected and run again in turn. Servers seed each slice, and that code went |
| How does the lab ask what an attack is? | Change each of about 40 uses; a stand-in | A stand-in: an instance of the nearest built-in class, whose replaced methods forward. `isinstance` and `overrides` work unchanged, and a hook that is only inherited runs in the host as built-in code |
| The inputs for `craft` | Map the host's arena; answer questions | Questions. Several hosts needed that already, so one computer is now just the case of one host. Built-in code that wants the pieces gets a copy |
| A process dies | Crash the caller, as before; call again | Call again, eight times. Nothing lives there. Hosts that were answering a `craft` together agree to begin anew |
| The model in `write_input` | A second model beside the attack; calls back to the worker | Calls back. The generators' states travel with each, so stored runs keep their bits |

## What it costs

The headline's median step against 0.5.0's, in three turns on 32 cores. [The earlier figures](earlier-figures.md#on-the-way-to-060) have each run.

| Plug-in | Every array copied | As it is now |
| --- | --- | --- |
| A defense by coordinate; of `products` | 1.03; 0.99 | 0.99; 0.98 |
| `craft` | 1.04 | 1.07 |
| `write_scaled` | 1.27 | 0.91 |
| `write_input` from a whole gradient | 1.66 | 1.10, and 1.21 in the worst turn |

Three changes made the second column, and were timed only together: the model is mapped from the host's read-only arena, the input is written in shared
memory, and the hook's second call reuses the worker's answers. The last saves a gradient that 0.5.0 computed. What is left for a whole gradient is three copies of
8 MB. The first commit comes 1 s later, and 4 s with `write_input`, whose starter imports PyTorch.

## Wrong guesses

- **That copies of 2 MB were too small to matter.** With 128 attackers on busy cores they and the hand-overs cost 22 ms each, where I had reckoned 2.
- **That nobody would pause an idle loader.** A model tester did, and the run stood still. A paused loader or starter is now killed and replaced.
- **That running the file again in the same process gives a fresh copy.** It applies a wrapping patch
  (`stock = relu; relu = ...`) twice, which the old code hid by undoing patches. So a call anew has a second loader.
- **That forks draw differently.** Only Python's generator is seeded anew by a fork. Two servers drew the same
  `np.random` values, and an unseeded attack looked repeatable. Each process is now seeded from the system.
- **That a duck-typed `job` would do.** Plug-ins copy it with `dataclasses.replace`.

A top level that leaves a thread, or a file open for reading, cannot be shared by forks. Such a file runs again in each server.
