# Token files

A bundle held a data set as `train_x` and `train_y`, loaded whole. For tokens that is the file twice, and `run` copied it again for each
of its four machines: ten times the file for each run.

A token file is now stored as windows of `context` + 1 ids, so one array holds examples and labels. It is mapped as it is prepared, and read in
hashed blocks as the run goes on, since a mapped file that rots would make an honest worker lie.

| Way to store it once | Why, or why not |
| --- | --- |
| Name the user's file, with its hash | A run's folder would no longer be whole, and the file may change |
| Hard link to the user's file | Writing the file anew in place would spoil every run |
| A store by hash in the cache | Needs its own collection of garbage, and the cache is often on another file system than the runs |
| **Hard links between runs, found through links in the cache** | Chosen. Deleting the last run frees the space, and losing the cache costs one more copy |

The cells of a sweep start together, so the first holds a lock while it writes. The others wait for a bounded time, and then write their own.

The cost is that local machines no longer have copies of their own from which a rotten one is mended. The user's file still has the tokens.
A job's host links to its node's copy. A job with plug-ins may write its own folder, and a hard link would let it spoil other jobs' data. So it gets
a symbolic link, and a sandbox that may only read the target.
