# runs-forgets-cells-that-began-later

- **Found by** a model tester, in a notebook beside a running sweep.
- **Showed:** A `Runs` that was opened early later compared two attacks of four, and its worst case read 0.47, with no ≤, where the truth was 0.17. A refused cell vanished from a sweep's report too.
- **Cause:** A planned run counted only while its folder held no run, and a folder only if it was among the sources. One that began later was neither.
- **Fix:** Each planned run is in the comparison: as the run in its folder, or as missing if there is none or the cell was refused. The sequence itself keeps its length. No cost.
- **Test:** `test_runs_that_were_opened_during_a_sweep_compare_the_cells_that_began_later` and `test_a_refused_cell_is_missing_although_its_folder_holds_a_run`.
