# copied-link-dangles

- **Found by** a model tester of the snapshot.
- **Showed:** A plug-in's copy of an absolute link led nowhere.
- **Cause:** Every link was given a relative text.
- **Fix:** An absolute link reads as one. Asked for inside the copy it leads into the copy, as `__file__` does, so that resolving it does not leave the project.
- **Test:** tests/plugins/test_links_and_walks.py.
- **Left:** The text names a chain's last target. A link that is copied by its absolute name leads to the real file, which a step may not read.
