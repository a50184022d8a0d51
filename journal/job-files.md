# When a job's files may be removed, and when they are trusted

## The fence

A blob reaches a majority of keepers before etcd names it, and any time may pass in between. So no age and no reading of the
queue, however fresh, shows that an unnamed blob will stay unnamed. The key `queue/fence` closes that gap:

- A writer reads the fence's revision, stores its blobs, and names them on condition that the revision is unchanged. If it
  has changed, the writer stores them again, which costs a hash on each keeper that still has them.
- A keeper lists its idle blobs, writes the fence, reads the whole queue, and removes those that are still unnamed and that
  nobody has stored again since it listed them.

A write that commits before the fence is in that reading. One that commits after it read the fence after the listing, so its
storing came later too, and spared the blob. The 10 idle minutes, and the minute between collections, only keep writers from
having to repeat. Both are on the process's monotonic clock, so a node that restarts more often collects nothing.

A manifest names a bundle's other files. A keeper that lacks some job's manifest therefore collects nothing.

## Hashes

Nothing remembers that a file was sound. It is hashed before a host or scorer starts, before a keeper counts towards a
majority, for each archive, and for each page, except the large files of a bundle, which pages do not read. A damaged blob is
replaced by a rename and never removed, since the error may be the cable's and the copy the last.

Readiness goes by names and by the damage that is known. Hashing everything first would keep a restarted keeper unready for as
long as its history takes to read.

A scorer maps the test set, which may rot under it. So its files are hashed again before each save of its lines, and before its
results are stored. If one is damaged, the unsaved lines are dropped and scored again.

Not covered: a host's own copy that rots while its workers run. Audits catch that, and the job fails. Nor is a scorer checked
as it is stopped for a pause or a change of scheduler, which leaves its last 5 s to `verify`.

## How files spread and are checked

The first six of a job's machines ask the keepers for its bundle, and each passes it on to three more. A node that returns asks up to four other nodes and the keepers at once.

A host keeps its training data in memory. If that is over an eighth of the free memory, it checks each block as it reads it, and starts again if one has changed.
