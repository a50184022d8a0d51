# A model is tried once

**The problem.** LoRA on distilgpt2 waited about two minutes for its first step, in silence. Importing `transformers` and `peft` takes 6 s, and seven processes did so in a row.
Each must be a new one, since a process is bound for good to one copy of the plug-in's files, and the library reads its cache's place as it is imported.

One trace of `simulate` before and one after, on a few cores of a busy machine. They show where the time went, and are no benchmark:

| Process | Before, s | After | Change |
| --- | --- | --- | --- |
| The check's trial | 20 | 23, or none if it is kept | It also answers the next two |
| The names of `build`'s parameters | 6 | | |
| The choice of encoding | 10 | | |
| The bundle: a second trial, the first values, the shortcuts and the probe | 35 | 26 | No second trial |
| The probe in a new process | 11 | | The next one is that too |
| The probe on the frozen files | 9 | 8 | |
| The load for the workers | 12 | 12 | |

## What is kept

A trial now follows no seed, as the choice of encoding already did. Its result is a file in the user's state folder, so the bundle, a sweep's cells and later commands all find it in one way.

| Key | Verdict |
| --- | --- |
| The spec and the plug-in's text | Stale once a module or a weights file changes |
| The finished bundle's hashes | Known only after the work, and a mismatch would call `load` and `poison` again |
| The task, the examples that a trial sees, the environment and the processor, with a list of all that it read | Chosen, as compilers' caches do |

The list has each file that the check saw read or sought, each folder that it listed, and the file of every imported module, Turncoat's too. A file counts by its inode, size and time of change.
Nothing is kept if one changed during the trial, or if a data plug-in wrote files. Tests share nothing, since each has its own paths and `PYTEST_CURRENT_TEST`.

The shortcuts' trial is not kept. Its result decides bits and follows the seed, so keeping it would let an earlier command change a run.

## Left

- Three imports remain in a row. The frozen probe and the workers' load could be one process under `simulate`.
- A job's node and `submit` keep nothing. `submit` learns what to upload by watching the trial, and a job must not share files with others.
