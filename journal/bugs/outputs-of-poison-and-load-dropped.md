# outputs-of-poison-and-load-dropped

- **Found by** a model tester, in plain use.
- **Showed:** A fetched job lacked what `load` and `poison` had saved. In a local run the folder did not exist for `load`.
- **Cause:** Both run as the job is prepared, in a folder of which only the bundle was kept. A local `load` has no frozen copy, which is what held the folders.
- **Fix:** Their files are the job's first pack, named in the same change as its bundle. Locally the folders are made for the call, and those left empty go again.
- **Cost:** None without `outputs`.
- **Test:** tests/service/test_outputs.py.
- **What failed:** At first the folder was missing for the file's first lines, which the check of names runs apart from `load`.
- **Left:** A job whose preparation fails has no run to fetch, and so no outputs.
