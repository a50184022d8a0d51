# `pack` stored links in place of runs

- **Found by** a model tester, who moved runs to a larger disk. The archive held 0 of 2, and `pack` exited 0.
- **Cause.** Finding runs followed links, and `tar.add` did not. Runs were also told apart by their real paths, so a second link to one could take its cell's name.
- **Fix.** `pack` lists what goes in: a run's known entries, with links followed in its bundle and stores. A dead link or results without a bundle are refused, and absent cells are named. A search's figures go in only if its page shows them.
- **Rejected.** Following every link. One that a plug-in left in `scratch/` could put any of the author's files into a public archive.
- **Test.** tests/cli/test_packing.py.
