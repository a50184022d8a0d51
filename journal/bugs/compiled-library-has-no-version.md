# compiled-library-has-no-version

- **Found by** a model tester, who compared our assumptions with Python's source.
- **Showed:** A table averaged runs under two versions of a library that is one compiled module, and `verify` failed a sound run.
- **Cause:** In Python 3.11, `packages_distributions` infers names only from `.py` files. It also gives every library of a namespace.
  Beside that, `version` takes the first of two records in a folder, and imports within `send`, `train` or `columns` were taken for dead code.
- **Fix:** An import is traced by its dotted name through the libraries' lists of files, and else by `top_level.txt` or the library's own name. Of two records, the one whose hashes match the files counts.
- **Cost:** With two records, each plug-in's process hashes that library. A new run may record other libraries than one of 0.8.0, and reports then keep them apart.
- **Test:** tests/plugins/test_library_versions.py.
- **Left:** A module that lies among the libraries without any record has no version.
