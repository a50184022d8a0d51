# writes-are-repeated

- **Found by** the shadow folder's author, as four known issues.
- **Showed:** A local `load` appended up to three times. An attack's first lines emptied a file before the run began. A node's check changed `/tmp`. A resume wrote earlier steps' lines again.
- **Cause:** Those processes had no shadow folder, since some of their calls must write for good.
- **Fix:** Only the `load` that fills the bundle works in the real folder. An attack's top level has a shadow while `poison` has none. A node's check has one for what its job could write. Resumes and lost parents are replayed by other processes, which have one.
- **Cost:** A resumed simulation loads its plug-ins twice. Each cell of a sweep may make a first download once more, in the temporary folder.
- **Test:** tests/plugins/test_known_file_issues.py, and `test_a_nodes_check_changes_no_temporary_file_of_others`.
- **Wrong guesses:** That a shadow could be switched off after a replay: a log that was opened meanwhile would take the new steps' lines with it. And that all of `/tmp` could be diverted on a node, where a cluster may lie. Letting `poison` pass the thread altogether wrote through a check's link.
