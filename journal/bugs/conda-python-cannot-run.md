# conda-python-cannot-run

- **Found by** a model reviewer, as a limit that the manual had gained.
- **Showed:** Nothing ran under conda-forge's Python.
- **Cause:** It is built against an old system, and so lacks `os.memfd_create`, the seals, process descriptors and one option of TCP.
- **Fix:** system/linux.py asks the C library. With plug-ins, `run`, `simulate` and a job then gave one hash under conda-forge's 3.11. Its 3.12, with NumPy 2.5, gave 3.11's hash for first.toml and verified the stored runs of 0.6.0.
- **Cost:** None.
- **Test:** tests/system/test_linux.py.
