# What makes two runs one experiment

Ten places each had a list of what to compare, and each list lacked something. bundle/identity.py now has the definition: the spec's tables, a `Part` for each
plug-in, and the examples with their scales. The settings' types and order lie in spec/own_settings.py, because sweeps are below bundles.

| Who compares | What with |
| --- | --- |
| Reports, a metric's measure, a branch's origin | The parts of stored runs |
| A key | The parts of a submission (queue/parts.py) |
| A resume, a sweep's finished cell, a branch's inheritance | `differences` for the tables, and bundle/changes.py for the files. A file that is gone is no change, so two parts cannot just be compared |
| Checks, encodings and trials that specs share | spec/task.py, where a key counts unless it is listed as bearing only on steps |

**Parts are computed from a stored bundle, and not stored.** So runs of 0.6.0 are told apart too, and stay in one cell with later seeds.

**Stored hashes keep their formulas.** A cell's folder, a key's receipt and a branch's `trunk` are as they were. What they lacked lies in further fields, which are unknown for earlier ones.

**Listings are both watched and told from the code.** Watching alone would miss a defense that lists in a step, and all runs of 0.6.0. Counting every folder would let a new log stop a resume.
This misses a folder that is listed only in a step, if its name is computed or only a library lists it, and nothing is read from it. Naming it in `files` covers that.

**A flaw sets runs apart only if it could have changed the run that lacks it** (bundle/mended.py). In doubt it does.

**A branch keeps an optimizer's and a worker's state under other settings.** The manual has always said so, and lowering the rate is what many branches are for.

tests/plugins/test_one_change.py changes every key of the spec's definition and every kind of file, one at a time.

## What counts, in full

Resuming, branches, a submission's key and reports tell experiments apart by the spec and the data, and by these:

| What | How it counts |
| --- | --- |
| A plug-in's settings | With their types: `1`, `1.0`, `true` and `"1"` all differ. So does the order inside a table. That of the settings themselves counts if they go to `**keywords`, and the function does more than look them up |
| Its modules and files | By name and contents. Moving the folder changes nothing |
| A folder that it lists | By its entries, but for runs, and for editors' files if it picks other kinds. One that it lists only in a step counts if its own code lists folders, and names that one or reads from it. A step that lists any other fails. Beside its modules, only files count that match its patterns, or end like one that it reads |
| A link or file that it names and asks for | By where the link leads, and by whether the file is there |
| Its files' dates | By their order, if its code asks for dates |
| A variable in `env` | By its value |
| A library that it imports | By its version, except PyTorch and NumPy |
| Listings, dates and links that its code asks for | By whether the run is of 0.6.0, which gave others. A report shows that as `view`. A branch that keeps such a plug-in is refused, unless it only lists, and sorts |
| `data.path` | For a resume, by where it leads. In a report, by the file's name and the examples |
| A built-in's setting at its default | As if it were left out, except `ignore_label` |
| `exchange.encoding = "auto"` | As what it takes |

A report shows these differences as `read_files`, `listed_files`, `found_files`, `dates`, `order`, `variables` and `libraries`, and data in other units as `data.scales`. Each version of a metric is a measure of its own.

A run of 0.7.0 has only hashes of the variables that its plug-ins read. If `verify` gets other results under another value, it names the variable and exits with 3.
