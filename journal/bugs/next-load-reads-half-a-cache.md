# next-load-reads-half-a-cache

- **Found by** the developer of [restart-reads-half-a-cache](restart-reads-half-a-cache.md), who left it open.
- **Showed:** After a killed `load`, the next command or a sweep's next cell trained on half a cache, and exited 0.
- **Cause:** Nothing remembered that the call had not returned.
- **Fix:** The trial in the shadow shows what the true call will write, also outside the surveyed folders. A locked note of that lies in the user's state folder until the call returns.
  While such a file or new folder is as the call left it, every command with a data plug-in in that project is refused, and names it.
- **Not chosen:** Moving the shadow's files into place would lose deletions and native writes. Deleting the files could take a researcher's only copy.
- **Cost:** One synced file for each `load` that writes. After a kill, a whole file may be named too.
- **Test:** `test_no_later_command_reads_it_until_it_is_deleted` in tests/plugins/test_killed_load.py.
- **Left:** Another user, or another project with the same cache, has no such note. Nor is a file named that the true call writes under a random name.
