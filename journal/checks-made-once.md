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

## Side by side

What was left was half imports and half passes, each in its own fork and one after another. Single traces on four cores of a busy machine, in s:

| Part | Before | After | Change |
| --- | --- | --- | --- |
| The trial's passes | 9 | about 3 | The encoding, the two tests of memory and the other checks run at once. The search for views skips strings and numbers, since a plug-in's audit hook hears every `id` |
| The shortcuts, the probe and the trial evaluation | 11 | about 5 | All four run at once. The probe assumes that the shortcuts will pass, and is made again if not |
| The probe on the frozen files | 7 | 0 | Under `simulate` the pool's own load is that probe. If it fails, the new folder is removed |

The first step of a spec that had been checked came after 25 s for 55, with the same model hash. Forks run side by side only with two cores, and free memory for 32 times the model and its activations.

At first the trial's own process made passes beside its forks. Only forks read back their own files, so a model that saves and loads one got a sibling's. That process now only waits.

## What stands in the way

The aims were 25 s, 10 s when checked before, and 60 s for four cells. [plugin-costs.md](plugin-costs.md) has the figures.

- Three imports remain in a row: the trial, the bundle and the workers. Each takes 5 to 8 s. The scorer makes a fourth, and `run` a fifth.
- The libraries cannot be imported once before the forks. `huggingface_hub` reads the place of its cache as it is imported, which is another in a check and in a run, and a plug-in's first lines may set variables before its imports.
- The trial and the bundle could share an import. But the bundle runs the file's first lines under the run's seed, and a kept trial must follow none.
- 10 s needs a kept bundle, which for distilgpt2 is 650 MB. One import, one load and one step already take about 10 s.
- A job's node and `submit` keep nothing. `submit` learns what to upload by watching the trial, and a job must not share files with others.
