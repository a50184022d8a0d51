# hung-home-stops-all-jobs

- **Found by** a model tester of the sandbox.
- **Showed:** No job started on a node while its user's home folder was on a mount without its server.
- **Cause:** The secrets of `run` lie there. To hide them, each start listed the folders above them.
- **Fix:** A start first asks each mount on the way there for `statvfs`. One that is silent for 3 s is hidden whole, unless the node's folder or its installation lies on it.
  The job then has `/nonexistent/home` for a home. If its check or preparation fails meanwhile, it is tried again, since it may only lack a file there.
- **Tried first:** keeping the home, and leaving it out of each later set of rules. The real node then hung on the cache of shared copies, and any library may look there too.
  With another `HOME` it still hung once, as `site` remembers the starter's.
- **Cost:** A bad spec gets status 503 with its cause while the home hangs. A process that began then cannot read that mount for its life, so steps that need a library's file there fail.
  Jobs from before the sandbox still wait, and so does a data set whose cache lies there.
- **Test:** tests/service/test_around_a_node.py, on a FUSE mount that nobody serves.
