# Why does a plug-in see the same files in a job as in a simulation?

The frozen folder's index is the one snapshot. It is taken on the author's computer, and one class, `FrozenCopy`, serves it to checks, steps and replays.
Each gap was closed by adding to it. A rewrite would have had to serve the stored runs too, so there is more code than before, not less.

| Question | Choice | Ruled out |
| --- | --- | --- |
| In what order is a folder listed? | By name, also for `load` | The author's own order. A copied project would be another experiment, even for a plug-in that sorts |
| What is a link? | The copy has the file under both names, and `readlink` and Python's `lstat` answer from the index | Real links. A job may make none, since its node would follow them |
| What is in a run's folder? | Its own entries are surveyed if the plug-in's code lists anything. Otherwise a look inside is refused | Surveying always. Every process makes a stand-in for each entry |
| What is in `.git` or a virtual environment? | It is there. A walk finds it empty, and finding anything in it by name is refused | Refusing the walk, which would end `rglob` in most projects. Holding `HEAD`, which would stop a resumption after each commit |
| Where is a job's `data.path`? | At its own place, in a new copy for each call of `load` | Removing caches between calls, which was tried and failed |
| Whose hub files? | The author's travel. If they do not fit, or are a data set's, the node takes its own and [the outcome is compared](authors-task.md) | Refusing every model above 192 MiB |

`submit` takes the snapshot first if it builds the task anyway. With only a defense, an attack or an optimizer it sends a survey, and checks when the node
refuses something that this cannot answer. That spares such a submission PyTorch and the data set.

No check [calls a defense](probes.md). So a submission has hashes of the environment variables that such a plug-in names and its author has set, but for paths,
secrets and those that describe a computer.

## Signals

Native listings are sorted by [the thread that sees file calls](file-calls.md). Linux may drop its answer if a signal arrives just then, and the repeated call looks like the next one.
With 1,000 signals a second, 7 of 12,435 listings came back empty. So Python sorts its own, and tells the thread to let them pass: 0 of 36,634.
Native code was [mended later](bugs/signals-change-native-calls.md).

The same trial showed an older bug. With a handler for the signal, `os.path.exists` was wrong in 1,404 of 182,456 calls, which had been interrupted. Python now repeats them.
