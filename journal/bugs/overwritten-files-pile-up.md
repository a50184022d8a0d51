# Every version of a file that a metric overwrote stayed in the run

- **Found by** a model tester. 200 evaluations left 200 copies of `latest.pt` in a hidden folder. 0.6.0 left one.
- **Cause.** Each fork has its own file for what it writes from the start, and each evaluation is a fork. Nothing deleted an ended fork's folder,
  or its twin of a folder that the plug-in had removed.
- **Fix.** A fork's first such write deletes the folders of ended forks, and tidying after the run deletes the rest. The latest version is a hard link in its
  usual place, so it stays. Removing a folder removes the twin.
- **Cost.** One look at each other fork's process id, once for each fork that writes. A living worker keeps its own version of a file that another has overwritten or deleted.
- **Tests.** `test_only_the_last_file_that_a_metric_overwrites_is_kept` and `test_a_fork_leaves_nothing_of_a_folder_that_it_has_deleted` in tests/plugins/test_written_files.py.
- **Not taken.** Deleting in the parent as it reaps the fork. Forks are made in several places, and a killed parent would leave their folders.
