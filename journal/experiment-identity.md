# What makes two runs one experiment

Ten places each had a list of what to compare, and each list lacked something. bundle/identity.py now has the definition: the spec's tables, a `Part` for each
plug-in, and the examples with their scales. The settings' types and order lie in spec/own_settings.py, because sweeps are below bundles.

Resuming, reports, a metric's measure and a branch's origin use the parts. A sweep's cells use the order, and a key uses the files and listings.
A branch's inheritance and the caches `task_of`, `encoding_of` and `kind_of` keep their own lists.

**Parts are computed from a stored bundle, and not stored.** So runs of 0.6.0 are told apart too, and stay in one cell with later seeds.

**Stored hashes keep their formulas.** A cell's folder, a key's receipt and a branch's `trunk` are as they were. What they lacked lies in a second field, which is unknown for earlier ones.

**Listings are told from the code.** Watching them would miss a defense that lists in a step, and all stored runs. Counting every folder would let a new log stop a resume.
This misses a folder whose name is computed and from which nothing is read, and one that only a library lists. Naming it in `files` covers both.
