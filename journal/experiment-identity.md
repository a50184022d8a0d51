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
