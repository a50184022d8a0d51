# A job ran the default config if its variable had a slash

- **Found by** a model tester, with `CONFIG=configs/strict.json`.
- **Cause.** A submission left out each variable with a slash in its value, as a place of its computer.
- **Fix.** Only an absolute path is a place. Even that counts if it leads to files that the job holds, or to one file that the data plug-in does not ask for. The hashes are now the slow ones of runs, since such values include addresses with passwords.
- **Cost.** Such a job is refused unless the nodes have the same value, also if it only names a log.
- **Test.** `test_a_variable_must_reach_the_node_unless_it_is_only_a_place` in tests/service/test_checks_on_nodes.py.
