# Flaws

How can a fix change bits while stored runs and waiting jobs keep theirs? docs/operating/storage.md describes the answer. These are its reasons.

- **A name for each flaw, not a version of the arithmetic.** A branch that replaces its defense should lose the old defense's flaws and
  keep the old model's. And a report should part only those runs that a flaw touches.
- **The spec holds the flaws that a run has, and the manifest counts those that were mended.** A stored manifest cannot name what was found
  after it. The other way round, every spec built in a test or a tool would have had every flaw. A count keeps a job in etcd small.
- **`touches` sees the spec with its defaults filled in.** At first a waiting job's flaws were chosen before that, when its `precision` is
  still unset.
- **A summary names only the flaws that its manifest's release knew.** `verify` compares the notes, and the first version failed stored runs of
  0.4.0 for lacking one.
- **A change that only concerns how a bundle is built needs no old code.** The job is refused if its input is really affected.
- **A new refusal lies only where new runs pass**, in `check_here`. A stored run loads the same settings in every process.
