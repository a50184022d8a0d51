# aggregate-keeps-old-config

- **Found by** a model tester who followed the manual as a researcher would.
- **Showed:** In a notebook, `aggregate` went on with the first call's settings file and environment.
- **Cause:** The plug-in's process was kept until its code changed.
- **Fix:** It is also replaced when the environment, its folder's entries, or anything that its first lines opened or listed has changed (plugins/renewal.py). A new process for each call would cost seconds in a loop.
- **Cost:** A `stat` of each such file in each call. A file that only native code reads is not seen.
- **Test:** tests/plugins/test_stray_state.py.
